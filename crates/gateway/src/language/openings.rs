//! The tokens with which prompts begin, if they begin with a given text. No I/O.

use hearthmesh_dialects::common_start;
use hearthmesh_host::date_ms;
use hearthmesh_text::Text;
use serde_json::json;

/// Whatever may follow a text, and change its last token.
const SEQUELS: [&str; 4] = ["", "a", " b", "\n\nc"];

/// Those of every chat whose system prompt begins with `words`, and those of every plain prompt that does.
pub fn openings(text: &Text, words: &str) -> [Vec<u32>; 2] {
    // Some editors begin a file with this mark.
    let words = words.trim_start_matches('\u{feff}');
    let chat = |system: String| {
        let system = json!({ "role": "system", "content": system });
        let messages = vec![system, json!({ "role": "user", "content": "?" })];
        let time_s = (date_ms() / 1_000) as i64;
        let prompt = text.conversation(messages, Vec::new(), Default::default(), time_s);
        text.chat_prompt(&prompt.ok()?).ok()
    };
    let plain = |prompt: String| text.prompt(&prompt).ok();
    [opening(words, chat), opening(words, plain)].map(Option::unwrap_or_default)
}

fn opening(words: &str, prompt: impl Fn(String) -> Option<Vec<u32>>) -> Option<Vec<u32>> {
    let tokenize = |sequel| prompt([words.trim_end(), sequel].concat());
    let mut common = tokenize(SEQUELS[0])?;
    for sequel in &SEQUELS[1..] {
        common.truncate(common_start(&common, &tokenize(sequel)?));
    }
    Some(common)
}
