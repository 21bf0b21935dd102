//! Bearer tokens: `hm1.<rights>.<user>.<serial>.<requests a second>[-<tokens a minute>].<tag>`.
//!
//! A token carries all that a gateway needs, under a tag keyed by the pool's secret, so gateways
//! keep no list of users. Only revocations are shared, through the roster.

use hearthmesh_protocol::PoolSecret;
use serde::{Deserialize, Serialize};

const USER_BYTES_MAX: usize = 64;

/// What the holder of a token may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rights {
    /// Ask for answers, and about their own answers.
    User,
    /// That, and see open cases and metrics, and revoke.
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

impl Grant<'_> {
    /// The same for every token of this user.
    pub fn user_id(&self) -> UserId {
        let hash = blake3::hash(self.user.as_bytes());
        UserId(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]))
    }
}

/// Why a token cannot be made or used.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum BadToken {
    /// The name would not survive in a header.
    #[error("a user's name is 1 to 64 letters, digits, `-`, `_`, `.` or `@`")]
    Name,
    /// It does not parse, or the tag is wrong.
    #[error("the token is not one of this pool's; paste all of it, or ask the operator for one")]
    Foreign,
}

/// Makes and checks tokens.
#[derive(Clone)]
pub struct TokenKey([u8; 32]);

impl TokenKey {
    /// The key of the pool that has this secret.
    pub fn new(secret: &PoolSecret) -> Self {
        Self(secret.derive("hearthmesh tokens"))
    }

    /// The token for `grant`.
    pub fn issue(&self, grant: Grant<'_>) -> Result<String, BadToken> {
        let Grant { user, serial, requests_per_s, tokens_per_min, rights } = grant;
        let plain = user.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_.@".contains(&b));
        if !plain || !(1..=USER_BYTES_MAX).contains(&user.len()) {
            return Err(BadToken::Name);
        }
        let rights = if rights == Rights::Operator { "operator" } else { "user" };
        let claims = format!("hm1.{rights}.{user}.{serial}.{requests_per_s}-{tokens_per_min}");
        Ok(format!("{claims}.{}", self.tag(&claims)))
    }

    /// An operator's token for a command that holds the pool's secret; `command` names it in logs.
    pub fn for_command(&self, command: &str) -> Result<String, BadToken> {
        let (serial, rights) = (rand::random(), Rights::Operator);
        self.issue(Grant { user: command, serial, requests_per_s: 0, tokens_per_min: 0, rights })
    }

    /// What `token` says, if this key made it. It may since have been revoked.
    pub fn check<'a>(&self, token: &'a str) -> Result<Grant<'a>, BadToken> {
        let read = || {
            let (claims, tag) = token.rsplit_once('.')?;
            // Hashes compare in constant time.
            (blake3::Hash::from_hex(tag).ok()? == self.tag(claims)).then_some(())?;
            let (rights, rest) = claims.strip_prefix("hm1.")?.split_once('.')?;
            let (rest, rates) = rest.rsplit_once('.')?;
            let (requests_per_s, tokens_per_min) = rates.split_once('-').unwrap_or((rates, "0"));
            let (user, serial) = rest.rsplit_once('.')?;
            Some(Grant {
                user,
                serial: serial.parse().ok()?,
                requests_per_s: requests_per_s.parse().ok()?,
                tokens_per_min: tokens_per_min.parse().ok()?,
                rights: if rights == "operator" { Rights::Operator } else { Rights::User },
            })
        };
        read().ok_or(BadToken::Foreign)
    }

    fn tag(&self, claims: &str) -> blake3::Hash {
        blake3::keyed_hash(&self.0, claims.as_bytes())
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
        let key = TokenKey::new(&PoolSecret::generate());
        let token = key.issue(ADA).unwrap();
        assert_eq!(key.check(&token), Ok(ADA));
        for (from, to) in [
            (".user.", ".operator."),
            (".20-", ".0-"),
            ("-900.", "."),
            (".7.", ".8."),
            ("ada", "b"),
        ] {
            assert_eq!(key.check(&token.replacen(from, to, 1)), Err(BadToken::Foreign));
        }
        assert_eq!(TokenKey::new(&PoolSecret::generate()).check(&token), Err(BadToken::Foreign));
    }
}
