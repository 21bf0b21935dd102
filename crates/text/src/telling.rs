//! What a client that has no tokenizer of its own is told of the model's.

use std::collections::BTreeMap;

use super::Text;

impl Text {
    /// The text of these `tokens`, less the space that some tokenizers put before a text. A part of a character
    /// becomes a replacement character.
    pub fn decode(&self, tokens: &[u32]) -> String {
        let spell = |tokens: &[u32]| -> Vec<u8> {
            tokens.iter().flat_map(|it| self.spelling(*it)).copied().collect()
        };
        let adds_space = self.encode("a").is_ok_and(|it| spell(&it).starts_with(b" "));
        let bytes = spell(tokens);
        let text = bytes.strip_prefix(b" ").filter(|_| adds_space).unwrap_or(&bytes);
        String::from_utf8_lossy(text).into_owned()
    }

    /// Its chat template and the tokens that have names, under the keys of a `tokenizer_config.json`.
    pub fn config(&self) -> BTreeMap<&str, &str> {
        let named = self.named_tokens.iter().map(|(name, token)| (&**name, &**token));
        let named = named.filter(|(_, token)| !token.is_empty());
        named.chain([("chat_template", self.template.source())]).collect()
    }
}
