//! Usage as it is shown at `GET /v1/usage`.

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};

use super::table::{Count, Token};

/// Users' usage, over all gateways and all time.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    /// False if some other gateway has not answered lately, so that its latest charges may be missing.
    pub complete: bool,
    /// Those who used the most come first.
    pub users: Vec<UserUsage>,
}

/// The sum of one user's keys.
#[derive(Debug, Serialize, Deserialize)]
pub struct UserUsage {
    /// The name in those keys.
    pub user: String,
    /// Those that were charged for.
    pub requests: u64,
    /// As they were charged.
    pub tokens: u64,
    /// The date of the last charge, since 1970.
    pub last_used_ms: u64,
    /// The user's bearer tokens that were charged.
    pub keys: Vec<KeyUsage>,
}

/// One bearer token's.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeyUsage {
    /// As text, since JavaScript's numbers would round it.
    pub serial: String,
    pub requests: u64,
    pub tokens: u64,
    pub budget: Option<u64>,
    pub expires_s: Option<u64>,
}

impl Report {
    pub(super) fn of(mut totals: Vec<(Token, Count)>, complete: bool) -> Self {
        totals.sort_by_key(|(token, count)| (Reverse(count.tokens), token.serial));
        let mut by_user = BTreeMap::<String, (Count, Vec<KeyUsage>)>::new();
        for (Token { user, serial, budget, expires_s }, count) in totals {
            let ((sum, keys), Count { requests, tokens, .. }) =
                (by_user.entry(user).or_default(), count);
            *sum = sum.plus(count);
            keys.push(KeyUsage { serial: serial.to_string(), requests, tokens, budget, expires_s });
        }
        let usage = |(user, (Count { requests, tokens, last_used_ms }, keys))| UserUsage {
            user,
            requests,
            tokens,
            last_used_ms,
            keys,
        };
        let mut users = Vec::from_iter(by_user.into_iter().map(usage));
        users.sort_by_key(|it| Reverse(it.tokens));
        Self { complete, users }
    }
}
