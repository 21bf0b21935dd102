//! Shows a model the integers of more than 64 bits that its tools have.
//!
//! Neither a tree of JSON nor a template can hold one. So a float of its own stands in for each, until
//! the prompt has been written.

use std::sync::LazyLock;

use hearthmesh_grammar::literals;
use regex::{Captures, Regex};

/// Its last digit keeps the number in it from being shortened. Some write its exponent with a sign.
static STAND_IN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"7\.30518([0-9]{7})1e\+?300").expect("it is valid"));

/// By the numbers of their stand-ins.
#[derive(Clone, Debug, Default)]
pub(crate) struct LongIntegers(Vec<String>);

impl LongIntegers {
    /// `json`, with a stand-in for each.
    pub fn take_from(&mut self, json: &str) -> String {
        let (mut written, mut done) = (String::new(), 0);
        for place in literals::long_integers(json) {
            written += &format!("{}7.30518{:07}1e300", &json[done..place.start], self.0.len());
            done = place.end;
            self.0.push(json[place].into());
        }
        written + &json[done..]
    }

    pub fn put_back(&self, prompt: String) -> String {
        if self.0.is_empty() {
            return prompt;
        }
        let integer = |found: &Captures| {
            let known = found[1].parse().ok().and_then(|number: usize| self.0.get(number));
            known.map_or(&found[0], String::as_str).to_owned()
        };
        STAND_IN.replace_all(&prompt, integer).into_owned()
    }
}
