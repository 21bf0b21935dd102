//! The keys that llama.cpp's converter writes beside a vocabulary.

use hearthmesh_model::language::{Metadata, tiny};
use hearthmesh_text::{Sampling, Text};

use crate::spell;

const PREPEND: &str = "tokenizer.ggml.metaspace.prepend_scheme";
const NFC: &str = "tokenizer.ggml.normalizer.nfc";

fn sentence_piece() -> Metadata {
    let mut metadata = Metadata::default();
    let tokens = ["<unk>", "<s>", "</s>", "\u{2581}", "a", "\u{2581}a"].map(String::from);
    metadata.set_text("tokenizer.ggml.model", "llama");
    metadata.set_texts("tokenizer.ggml.tokens", &tokens);
    metadata.set_integers("tokenizer.ggml.token_type", &[2, 3, 3, 1, 1, 1]);
    metadata.set_integers("tokenizer.ggml.scores", &[0; 6]);
    metadata
}

#[test]
fn a_key_that_bears_on_no_prompt_and_no_answer_changes_neither() {
    let said = "it 's so , is it not ?";
    let usual = Text::new(&tiny().metadata).unwrap().prompt(said).unwrap();
    for (key, value) in [
        ("clean_spaces", false),
        ("clean_spaces", true),
        ("add_sep_token", true),
        ("normalizer.lowercase", false),
        ("normalizer.strip_accents", false),
    ] {
        let mut metadata = tiny().metadata;
        metadata.set_flag(&format!("tokenizer.ggml.{key}"), value);
        metadata.set_text(PREPEND, "never");
        let text = Text::new(&metadata).unwrap();
        assert_eq!(
            (text.prompt(said).unwrap(), spell(&text, &usual)),
            (usual.clone(), said.into())
        );
    }
}

#[test]
fn accents_are_composed_if_the_file_says_so_whatever_its_splitter() {
    for splitter in ["qwen2", "smollm"] {
        for (composes, wanted) in [(true, "caf\u{e9}"), (false, "cafe\u{301}")] {
            let mut metadata = tiny().metadata;
            metadata.set_text("tokenizer.ggml.pre", splitter);
            metadata.set_flag(NFC, composes);
            let text = Text::new(&metadata).unwrap();
            assert_eq!(spell(&text, &text.encode("cafe\u{301}").unwrap()), wanted);
        }
    }
}

#[test]
fn a_space_is_put_in_front_where_the_scheme_says() {
    for (scheme, wanted) in [
        (None, " a</s> a</s>  a"),
        (Some("always"), " a</s> a</s> a"),
        (Some("first"), " a</s>a</s> a"),
        (Some("never"), "a</s>a</s> a"),
    ] {
        let mut metadata = sentence_piece();
        scheme.inspect(|it| metadata.set_text(PREPEND, it));
        let text = Text::new(&metadata).unwrap();
        assert_eq!(spell(&text, &text.encode("a</s>a</s> a").unwrap()), wanted);
        assert_eq!(spell(&text, &text.continuation("a").unwrap()), " a");
    }
}

#[test]
fn a_key_that_cannot_be_followed_is_named() {
    let mut files = [tiny().metadata, tiny().metadata, sentence_piece(), sentence_piece()];
    let lowercase = "tokenizer.ggml.normalizer.lowercase";
    files[0].set_flag(lowercase, true);
    files[1].set_text(PREPEND, "always");
    files[2].set_text(PREPEND, "sometimes");
    files[3].set_flag(NFC, true);
    for (file, key) in files.iter().zip([lowercase, PREPEND, PREPEND, NFC]) {
        let refusal = Text::new(file).err().expect(key).to_string();
        assert!(refusal.contains(key), "{refusal}");
    }
}

#[test]
fn a_file_may_ban_tokens_and_say_how_it_is_to_be_sampled() {
    let mut metadata = tiny().metadata;
    metadata.set_integers("tokenizer.ggml.suppress_tokens", &[-1, 70, 1 << 20]);
    metadata.set_number("general.sampling.temp", 0.7);
    metadata.set_integer("general.sampling.top_k", 20);
    metadata.set_number("general.sampling.penalty_repeat", 1.05);
    metadata.set_number("general.sampling.top_p", f32::NAN);
    let text = Text::new(&metadata).unwrap();
    assert_eq!(text.suppressed(), [70]);
    let wanted =
        Sampling { temperature: 0.7, top_k: 20, repetition_penalty: 1.05, ..Sampling::default() };
    assert_eq!(text.sampling(), wanted);
}
