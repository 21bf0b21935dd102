//! What a folder says of its text beside `tokenizer.json`: special and added tokens, and chat templates.

use std::{collections::BTreeMap, path::Path};

use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::{
    keys::{Ignorable, Unread},
    optional, required, text_of, unreadable, unsupported,
};
use crate::ModelError;

const FILE: &str = "tokenizer_config.json";
const BY_ID: &str = "added_tokens_decoder";
const TEMPLATE: &str = "chat_template";
/// These bear on batches and padding, or repeat what `tokenizer.json` says, which then prevails.
const HARMLESS: &str = "tokenizer_class processor_class backend is_local local_files_only name_or_path \
    tokenizer_file special_tokens_map_file from_slow use_fast trust_remote_code model_input_names vocab_size \
    model_max_length max_length stride padding padding_side pad_to_multiple_of pad_token_type_id truncation \
    truncation_side truncation_strategy return_tensors errors legacy sp_model_kwargs add_bos_token \
    add_eos_token add_prefix_space trim_offsets clean_up_tokenization_spaces spaces_between_special_tokens \
    use_default_system_prompt response_schema response_template fix_mistral_regex vocab_file merges_file \
    tool_parser_type fast pretokenize_regex";

/// A token that is found in a text before the rest is cut up.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct AddedToken {
    pub id: usize,
    pub content: String,
    pub special: bool,
    pub lstrip: bool,
    pub rstrip: bool,
    pub single_word: bool,
}

/// `tokenizer_config.json`.
pub(super) struct Settings(Map<String, Value>);

impl Settings {
    pub fn read(folder: &Path) -> Result<Self, ModelError> {
        required(folder, FILE).map(Self)
    }

    pub fn refuse_unread(&self) -> Result<(), ModelError> {
        let mut unread: Unread = self.0.clone();
        unread.retain(|key, value| !names_tokens(key, value) && key != BY_ID && key != TEMPLATE);
        let neutral =
            json!({"split_special_tokens": false, "do_lower_case": false, "remove_space": false});
        Ignorable { harmless: HARMLESS, neutral }.refuse_others(FILE, &unread)
    }

    /// The tokens that the folder adds with their ids, in that order. An older one has them in
    /// `added_tokens.json`, and its special ones in `special_tokens_map.json`, which is taken in here.
    pub fn read_added_tokens(&mut self, folder: &Path) -> Result<Vec<AddedToken>, ModelError> {
        let by_id: BTreeMap<usize, AddedToken> = match self.0.get(BY_ID) {
            Some(tokens) => BTreeMap::deserialize(tokens).map_err(|it| unreadable(FILE, it))?,
            None => {
                let special: Option<Map<_, _>> = optional(folder, "special_tokens_map.json")?;
                self.0.extend(special.unwrap_or_default());
                let ids: Option<BTreeMap<String, usize>> = optional(folder, "added_tokens.json")?;
                let token = |(content, id): (String, usize)| {
                    let special = self.special_tokens().any(|it| it == content);
                    (id, AddedToken { content, special, ..AddedToken::default() })
                };
                ids.into_iter().flatten().map(token).collect()
            }
        };
        Ok(by_id.into_iter().map(|(id, token)| AddedToken { id, ..token }).collect())
    }

    /// The token with such a role as `eos_token`.
    pub fn spelling(&self, role: &str) -> Option<&str> {
        spellings(self.0.get(role)?).pop()
    }

    /// All that have a role, or are listed as special.
    pub fn special_tokens(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|(key, value)| names_tokens(key, value)).flat_map(|it| spellings(it.1))
    }

    /// The template for a chat with no tools.
    pub fn template(&self, folder: &Path) -> Result<Option<String>, ModelError> {
        match text_of(folder, "chat_template.jinja")? {
            None => self.template_in_json(folder, "default"),
            found => Ok(found),
        }
    }

    /// The one for a chat with tools, if that is another. Any further ones are used only by name.
    pub fn tool_template(&self, folder: &Path) -> Result<Option<String>, ModelError> {
        let has_files = folder.join("chat_template.jinja").exists();
        let found = match text_of(folder, "additional_chat_templates/tool_use.jinja")? {
            None if !has_files => self.template_in_json(folder, "tool_use")?,
            found => found,
        };
        if found.is_some() && self.template(folder)?.is_none() {
            return Err(unsupported("it has a chat template for tools, and no other"));
        }
        Ok(found)
    }

    fn template_in_json(&self, folder: &Path, name: &str) -> Result<Option<String>, ModelError> {
        let apart: Option<Map<_, _>> = optional(folder, "chat_template.json")?;
        let template = match apart.as_ref().unwrap_or(&self.0).get(TEMPLATE) {
            None | Some(Value::Null) => None,
            Some(Value::String(only)) => (name == "default").then_some(only.as_str()),
            Some(Value::Array(all)) if all.iter().any(|it| it["name"] == "default") => {
                all.iter().find(|it| it["name"] == name).and_then(|it| it["template"].as_str())
            }
            Some(_) => return Err(unsupported("none of its chat templates is named `default`")),
        };
        Ok(template.map(Into::into))
    }
}

fn names_tokens(key: &str, value: &Value) -> bool {
    (key.ends_with("_token") || key.ends_with("_special_tokens")) && !value.is_boolean()
}

/// A token is given as its text, or as an object with `content`. Several are in a list, or by their roles.
fn spellings(value: &Value) -> Vec<&str> {
    match value.get("content").unwrap_or(value) {
        Value::String(text) if !text.is_empty() => vec![text],
        Value::Array(all) => all.iter().flat_map(spellings).collect(),
        Value::Object(by_role) => by_role.values().flat_map(spellings).collect(),
        _ => Vec::new(),
    }
}
