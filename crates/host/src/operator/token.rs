//! Bearer tokens: `hm1.<rights>[_private][_one][-<expiry>].<user>.<serial>.<limits>[_check].<signature>`. The rights are `user`,
//! `operator` or `metrics`, and the limits are `<requests a second>[-<tokens a minute>[-<budget>]]`.
//!
//! A token carries all that a gateway needs, under the issuer's signature, so gateways keep no list
//! of users and can make no token. Only revocations are shared, through the register.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use hearthmesh_protocol::{Identity, PublicKey, Signature, digest_of};
use serde::{Deserialize, Serialize};

const CONTEXT: &str = "hearthmesh token";
const PRIVATE: &str = "_private";
const ONE_PERSON: &str = "_one";
/// It follows the limits, where a gateway that does not know it refuses the token, and cannot pass over it.
const CHECK: &str = "_check";
const USER_BYTES_MAX: usize = 64;

/// What the holder of a token may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rights {
    /// Ask for answers, and about their own answers.
    User,
    /// That, and see open cases, metrics, evidence and backups.
    Operator,
    /// Read metrics, and nothing else.
    Metrics,
}

/// What a token says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant<'a> {
    /// Whose it is. A new token for the same name reads the old one's receipts.
    pub user: &'a str,
    /// Tells tokens apart, for revoking.
    pub serial: u64,
    /// At each gateway; 0 for no limit.
    pub requests_per_s: u32,
    /// Of prompts and answers on a language model, at each gateway; 0 for no limit.
    pub tokens_per_min: u32,
    /// All the tokens that it may use in its life, over all gateways. The stand-in charges one a request.
    pub budget: Option<u64>,
    /// From when it is refused, in seconds since 1970.
    pub expires_s: Option<u64>,
    /// What it may do.
    pub rights: Rights,
    /// Nobody else uses it, so all its requests may reuse each other's caches.
    pub is_one_person: bool,
    /// It gets only answers that have passed a full check, whatever its requests say.
    pub is_checked: bool,
    /// It may ask for answers that trusted machines compute alone.
    pub may_be_private: bool,
}

/// A user's name, in fixed size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UserId(pub u64);

impl UserId {
    /// The id of the user with this name.
    pub fn of(user: &str) -> Self {
        let hash = blake3::hash(user.as_bytes());
        Self(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]))
    }
}

/// Why a token cannot be made or used.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum BadToken {
    /// The name would not survive in a header.
    #[error("a user's name is 1 to 64 letters, digits, `-`, `_`, `.` or `@`")]
    Name,
    /// It does not parse, or the signature is wrong.
    #[error("the token is not one of this pool's; paste all of it, or ask the operator for one")]
    Foreign,
    /// The register says so.
    #[error("the operator has revoked this token; ask for a new one")]
    Revoked,
    /// Its date has passed, by the clock of the node that was shown it.
    #[error(
        "this token has expired; ask the operator for a new one, or, if it is new, to check the clocks"
    )]
    Expired,
}

impl<'a> Grant<'a> {
    /// A user's, with no limit of any kind.
    pub const fn unlimited(user: &'a str, serial: u64) -> Self {
        Self {
            user,
            serial,
            requests_per_s: 0,
            tokens_per_min: 0,
            budget: None,
            expires_s: None,
            rights: Rights::User,
            is_one_person: false,
            is_checked: false,
            may_be_private: false,
        }
    }

    /// The same for every token of this user.
    pub fn user_id(&self) -> UserId {
        UserId::of(self.user)
    }

    /// Whether a token may be made for this `user`.
    pub fn is_name(user: &str) -> bool {
        let is_plain = user.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_.@".contains(&b));
        is_plain && (1..=USER_BYTES_MAX).contains(&user.len())
    }

    /// Its token.
    pub fn sign(self, issuer: &Identity) -> Result<String, BadToken> {
        let Grant {
            user, serial, requests_per_s, tokens_per_min, budget, expires_s, rights, ..
        } = self;
        if !Self::is_name(user) {
            return Err(BadToken::Name);
        }
        let rights = match rights {
            Rights::User => "user",
            Rights::Operator => "operator",
            Rights::Metrics => "metrics",
        };
        let private = if self.may_be_private { PRIVATE } else { "" };
        let one = if self.is_one_person { ONE_PERSON } else { "" };
        let check = if self.is_checked { CHECK } else { "" };
        let [until, budget] =
            [expires_s, budget].map(|it| it.map(|it| format!("-{it}")).unwrap_or_default());
        let claims = format!(
            "hm1.{rights}{private}{one}{until}.{user}.{serial}.{requests_per_s}-{tokens_per_min}{budget}{check}"
        );
        let Signature(halves) = issuer.sign(&digest_of(CONTEXT, &claims));
        Ok(format!("{claims}.{}", BASE64_URL_SAFE_NO_PAD.encode(halves.as_flattened())))
    }

    /// What `token` says, if `issuer` signed it. It may since have been revoked.
    pub fn check(token: &'a str, issuer: PublicKey) -> Result<Self, BadToken> {
        let signed = || {
            let (claims, signature) = token.rsplit_once('.')?;
            let signature = Signature::from_bytes(&BASE64_URL_SAFE_NO_PAD.decode(signature).ok()?)?;
            issuer.verify(&digest_of(CONTEXT, claims), &signature).ok()
        };
        signed().ok_or(BadToken::Foreign).and(Self::claimed_by(token))
    }

    /// What `token` says, whoever made it.
    pub fn claimed_by(token: &'a str) -> Result<Self, BadToken> {
        let read = || {
            let (claims, _) = token.rsplit_once('.')?;
            let (rights, rest) = claims.strip_prefix("hm1.")?.split_once('.')?;
            let (rights, expires_s) = split_off(rights);
            let (rest, limits) = rest.rsplit_once('.')?;
            let (requests_per_s, later) = split_off(limits.trim_end_matches(CHECK));
            let (tokens_per_min, budget) = split_off(later.unwrap_or("0"));
            let (user, serial) = rest.rsplit_once('.')?;
            Some(Grant {
                user,
                serial: serial.parse().ok()?,
                requests_per_s: requests_per_s.parse().ok()?,
                tokens_per_min: tokens_per_min.parse().ok()?,
                budget: budget.map(str::parse).transpose().ok()?,
                expires_s: expires_s.map(str::parse).transpose().ok()?,
                is_one_person: rights.ends_with(ONE_PERSON),
                is_checked: limits.ends_with(CHECK),
                may_be_private: rights.trim_end_matches(ONE_PERSON).ends_with(PRIVATE),
                rights: match rights.trim_end_matches(ONE_PERSON).trim_end_matches(PRIVATE) {
                    "operator" => Rights::Operator,
                    "metrics" => Rights::Metrics,
                    _ => Rights::User,
                },
            })
        };
        read().ok_or(BadToken::Foreign)
    }
}

/// What comes before the first dash, and what comes after it if there is one.
fn split_off(claim: &str) -> (&str, Option<&str>) {
    claim.split_once('-').map_or((claim, None), |(first, rest)| (first, Some(rest)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADA: Grant = Grant {
        user: "ada.l@example.org",
        serial: 7,
        requests_per_s: 20,
        tokens_per_min: 900,
        budget: Some(5_000),
        expires_s: Some(1_234),
        rights: Rights::User,
        is_one_person: false,
        is_checked: false,
        may_be_private: false,
    };

    #[test]
    fn tokens_of_format_1_say_what_they_did() {
        let plain = Grant { requests_per_s: 20, ..Grant::unlimited("a-1.b", 7) };
        let command = Grant { rights: Rights::Operator, expires_s: Some(99), ..plain };
        for (token, grant) in [
            ("hm1.user.a-1.b.7.20.sig", plain),
            ("hm1.user.a-1.b.7.20-900.sig", Grant { tokens_per_min: 900, ..plain }),
            ("hm1.operator-99.a-1.b.7.20-0.sig", command),
        ] {
            assert_eq!(Grant::claimed_by(token), Ok(grant));
        }
    }

    #[test]
    fn a_token_says_what_was_granted_and_cannot_be_bettered() {
        let issuer = Identity::generate();
        let (token, key) = (ADA.sign(&issuer).unwrap(), issuer.public_key());
        assert_eq!(Grant::check(&token, key), Ok(ADA));
        let alone = Grant { rights: Rights::Operator, is_one_person: true, ..ADA };
        assert_eq!(Grant::check(&alone.sign(&issuer).unwrap(), key), Ok(alone));
        for private in [ADA, alone].map(|it| Grant { may_be_private: true, ..it }) {
            assert_eq!(Grant::check(&private.sign(&issuer).unwrap(), key), Ok(private));
        }
        let checked = Grant { is_checked: true, ..ADA }.sign(&issuer).unwrap();
        assert_eq!(Grant::check(&checked, key), Ok(Grant { is_checked: true, ..ADA }));
        assert_eq!(Grant::check(&checked.replacen(CHECK, "", 1), key), Err(BadToken::Foreign));
        for (from, to) in [
            (".user-", ".operator-"),
            (".user-", ".user_one-"),
            (".user-", ".user_private-"),
            ("-1234.", "."),
            ("-5000.", "."),
            (".20-", ".0-"),
            ("-900-", "-0-"),
            (".7.", ".8."),
            ("ada", "b"),
        ] {
            assert_eq!(Grant::check(&token.replacen(from, to, 1), key), Err(BadToken::Foreign));
        }
        assert_eq!(Grant::check(&token, Identity::generate().public_key()), Err(BadToken::Foreign));
    }
}
