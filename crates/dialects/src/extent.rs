//! How much of a tree some JSON would make, found before it is made.
//!
//! Two bytes of nested lists take 300 as a tree, so a limit on a body's bytes is not enough.

use hearthmesh_host::http::Problem;

/// What any body may have, and the earlier items that it refers to.
pub const BODY_BYTES: usize = 4 << 20;
/// Templates indent tools' schemas by their depth.
const DEPTH_MAX: usize = 64;
const CONTAINERS_MAX: usize = 1 << 15;
/// Apart from tokens' ids and log-probabilities.
const VALUES_MAX: usize = 1 << 16;
/// What each takes as a `serde_json::Value`, at most.
const CONTAINER_BYTES: usize = 512;
const VALUE_BYTES: usize = 256;

/// That of one text, or of several together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    pub(crate) bytes: usize,
    depth: usize,
    containers: usize,
    values: usize,
}

impl Extent {
    /// With one more text, which need not be JSON: a parser stops where the two would disagree.
    pub fn and(mut self, json: &[u8]) -> Self {
        let (mut bytes, mut depth, mut in_string) = (json.iter(), 0usize, false);
        while let Some(byte) = bytes.next() {
            match byte {
                b'"' => in_string = !in_string,
                b'\\' => _ = bytes.next(),
                _ if in_string => {}
                b'[' | b'{' => (depth, self.containers) = (depth + 1, self.containers + 1),
                b']' | b'}' => depth = depth.saturating_sub(1),
                b',' => self.values += 1,
                _ => {}
            }
            self.depth = self.depth.max(depth);
        }
        Self { bytes: self.bytes + json.len(), ..self }
    }

    /// Refuses what is too much, for a request that may list so many `tokens`. Gives its tree's bytes.
    pub fn check(self, what: &str, tokens: usize) -> Result<usize, Problem> {
        let limits = [
            (self.depth, DEPTH_MAX, "levels of nesting"),
            (self.containers, CONTAINERS_MAX, "lists and objects"),
            (self.values, VALUES_MAX + 2 * tokens, "values"),
        ];
        match limits.into_iter().find(|(count, limit, _)| count > limit) {
            Some((count, limit, of)) => {
                Err(Problem::bad_request(format!("{what} may have {limit} {of}, not {count}")))
            }
            None => Ok(self.bytes + self.containers * CONTAINER_BYTES + self.values * VALUE_BYTES),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::Endpoint;

    fn check(json: &str, tokens: usize) -> Result<usize, Problem> {
        Extent::default().and(json.as_bytes()).check("it", tokens)
    }

    #[test]
    fn structure_is_limited_and_text_is_not() {
        let list = |item: &str, count| format!("[{}]", vec![item; count].join(","));
        assert!(check(&json!(["\\", "\"[{,".repeat(1 << 20)]).to_string(), 0).is_ok());
        assert!(check(&list("5", 200_000), 100_000).is_ok());
        let deep = "[".repeat(65) + &"]".repeat(65);
        for junk in [list("5", 70_000), list("[0]", 40_000), list("{}", 40_000), deep] {
            assert!(check(&junk, 0).is_err() && check(&format!(r#"["\\",{junk}]"#), 0).is_err());
        }
    }

    #[test]
    fn the_arguments_of_earlier_calls_are_limited_together() {
        let decode = |calls| {
            let arguments = json!(vec![[0]; 1_000]).to_string();
            let call = json!({ "function": { "name": "f", "arguments": arguments } });
            let messages = vec![json!({ "role": "assistant", "tool_calls": [call] }); calls];
            Endpoint::Chat.read(json!({ "messages": messages }).to_string().as_bytes(), &|_| None)
        };
        assert!(decode(30).is_ok());
        assert!(decode(40).unwrap_err().message.contains("32768 lists and objects"));
    }
}
