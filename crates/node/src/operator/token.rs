//! Bearer tokens: `hm1.<rights>.<user>.<serial>.<requests a second>[-<tokens a minute>].<signature>`.
//! The rights are `user`, `operator`, or `operator-<when it expires, in seconds since 1970>`.
//!
//! A token carries all that a gateway needs, under the issuer's signature, so gateways keep no list
//! of users and can make no token. Only revocations are shared, through the register.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use hearthmesh_protocol::{Identity, PublicKey, Signature, digest_of};
use serde::{Deserialize, Serialize};

const CONTEXT: &str = "hearthmesh token";
const USER_BYTES_MAX: usize = 64;

/// What the holder of a token may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rights {
    /// Ask for answers, and about their own answers.
    User,
    /// That, and see open cases, metrics, evidence and backups.
    Operator,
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
    /// What it may do.
    pub rights: Rights,
}

/// A user's name, in fixed size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UserId(pub u64);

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
    /// It was made for one command.
    #[error("this token has expired; if it is new, check this machine's clock")]
    Expired,
}

impl<'a> Grant<'a> {
    /// A user's, with no limit of any kind.
    pub const fn unlimited(user: &'a str, serial: u64) -> Self {
        Self { user, serial, requests_per_s: 0, tokens_per_min: 0, rights: Rights::User }
    }

    /// The same for every token of this user.
    pub fn user_id(&self) -> UserId {
        let hash = blake3::hash(self.user.as_bytes());
        UserId(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]))
    }

    /// Its token.
    pub fn sign(self, issuer: &Identity) -> Result<String, BadToken> {
        self.sign_until(issuer, None)
    }

    /// Its token, which may expire.
    pub(crate) fn sign_until(
        self,
        issuer: &Identity,
        expires_s: Option<u64>,
    ) -> Result<String, BadToken> {
        let Grant { user, serial, requests_per_s, tokens_per_min, rights } = self;
        let plain = user.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_.@".contains(&b));
        if !plain || !(1..=USER_BYTES_MAX).contains(&user.len()) {
            return Err(BadToken::Name);
        }
        let rights = if rights == Rights::Operator { "operator" } else { "user" };
        let until = expires_s.map(|it| format!("-{it}")).unwrap_or_default();
        let claims =
            format!("hm1.{rights}{until}.{user}.{serial}.{requests_per_s}-{tokens_per_min}");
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

    /// When `token` expires, in seconds since 1970, if it does.
    pub(crate) fn expiry_of(token: &str) -> Option<u64> {
        token.split('.').nth(1)?.split_once('-')?.1.parse().ok()
    }

    /// What `token` says, whoever made it.
    pub(crate) fn claimed_by(token: &'a str) -> Result<Self, BadToken> {
        let read = || {
            let (claims, _) = token.rsplit_once('.')?;
            let (rights, rest) = claims.strip_prefix("hm1.")?.split_once('.')?;
            let (rest, rates) = rest.rsplit_once('.')?;
            let (requests_per_s, tokens_per_min) = rates.split_once('-').unwrap_or((rates, "0"));
            let (user, serial) = rest.rsplit_once('.')?;
            Some(Grant {
                user,
                serial: serial.parse().ok()?,
                requests_per_s: requests_per_s.parse().ok()?,
                tokens_per_min: tokens_per_min.parse().ok()?,
                rights: if rights.starts_with("operator") {
                    Rights::Operator
                } else {
                    Rights::User
                },
            })
        };
        read().ok_or(BadToken::Foreign)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADA: Grant = Grant {
        user: "ada.l@example.org",
        serial: 7,
        requests_per_s: 20,
        tokens_per_min: 900,
        rights: Rights::User,
    };

    #[test]
    fn a_token_says_what_was_granted_and_cannot_be_bettered() {
        let issuer = Identity::generate();
        let (token, key) = (ADA.sign(&issuer).unwrap(), issuer.public_key());
        assert_eq!(Grant::check(&token, key), Ok(ADA));
        for (from, to) in [
            (".user.", ".operator."),
            (".20-", ".0-"),
            ("-900.", "."),
            (".7.", ".8."),
            ("ada", "b"),
        ] {
            assert_eq!(Grant::check(&token.replacen(from, to, 1), key), Err(BadToken::Foreign));
        }
        assert_eq!(Grant::check(&token, Identity::generate().public_key()), Err(BadToken::Foreign));
    }
}
