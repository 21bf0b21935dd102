//! Folders of safetensors. Each is written here from a GGUF model, and must be read as that model.

use std::{collections::BTreeMap, fs, path::Path};

use hearthmesh_model::{
    language::{
        Architecture, Ends, Gguf, Layers,
        convert::{is_hub_folder, open_hub_folder},
    },
    text::{Message, Text},
};
use safetensors::{Dtype, tensor::TensorView};
use serde_json::{Value, json};

use crate::{HEAD_SIZE, HIDDEN, WIDTH, model};

const NAMES: &str = "blk.=model.layers. token_embd=model.embed_tokens output_norm=model.norm \
    attn_norm=input_layernorm ffn_norm=post_attention_layernorm attn_q_norm=self_attn.q_norm \
    attn_k_norm=self_attn.k_norm attn_q=self_attn.q_proj attn_k=self_attn.k_proj \
    attn_v=self_attn.v_proj attn_output=self_attn.o_proj ffn_gate=mlp.gate_proj \
    ffn_up=mlp.up_proj ffn_down=mlp.down_proj";

fn write_folder(source: &Gguf, family: &str, folder: &Path) {
    let write = |name: &str, value: Value| fs::write(folder.join(name), value.to_string()).unwrap();
    let texts = |name| source.metadata.texts(&format!("tokenizer.ggml.{name}")).unwrap();
    let tokens = texts("tokens");
    write(
        "config.json",
        json!({
            "model_type": family, "vocab_size": tokens.len(), "tie_word_embeddings": true,
            "hidden_size": WIDTH, "intermediate_size": HIDDEN, "head_dim": HEAD_SIZE,
            "num_hidden_layers": 2, "num_attention_heads": 4, "num_key_value_heads": 2,
            "max_position_embeddings": 512, "rope_scaling": null,
        }),
    );
    let special = |id: usize| {
        json!({
            "id": id, "content": tokens[id], "special": true,
            "lstrip": false, "rstrip": false, "single_word": false,
        })
    };
    write(
        "tokenizer.json",
        json!({
            "model": {"vocab": BTreeMap::from_iter(tokens.iter().zip(0..)), "merges": texts("merges")},
            "added_tokens": [special(0), special(1), special(2)],
            "normalizer": null,
            "post_processor": null,
            "pre_tokenizer": {"pretokenizers": [
                {"type": "Digits", "individual_digits": true},
                {"type": "ByteLevel", "add_prefix_space": false, "use_regex": true},
            ]},
        }),
    );
    let template = source.metadata.text("tokenizer.chat_template");
    let settings = json!({"bos_token": tokens[1], "eos_token": {"content": tokens[2]}, "chat_template": template});
    write("tokenizer_config.json", settings);

    let mut files = BTreeMap::new();
    for (number, (name, tensor)) in source.tensors.iter().enumerate() {
        let mut values = tensor.to_f32();
        let shape = if tensor.rows() == 1 {
            vec![values.len()]
        } else {
            vec![tensor.rows(), tensor.width()]
        };
        if family == "llama" && (name.contains("attn_q") || name.contains("attn_k")) {
            let rows: Vec<_> = values.chunks(values.len() / shape[0]).collect();
            let halves = rows
                .chunks(HEAD_SIZE)
                .flat_map(|head| head.iter().step_by(2).chain(head[1..].iter().step_by(2)));
            values = halves.copied().flatten().copied().collect();
        }
        let pairs = NAMES.split(' ').map(|pair| pair.split_once('=').unwrap());
        let name = pairs.fold(name.clone(), |name, (ours, theirs)| name.replace(ours, theirs));
        let view = TensorView::new(Dtype::F32, shape, bytemuck::cast_slice(&values)).unwrap();
        let file = format!("part-{number}.safetensors");
        fs::write(folder.join(&file), safetensors::serialize([(&name, view)], None).unwrap())
            .unwrap();
        files.insert(name, file);
    }
    write("model.safetensors.index.json", json!({"weight_map": files}));
}

fn edit(folder: &Path, file: &str, key: &str, value: Value) {
    let mut all: Value = serde_json::from_slice(&fs::read(folder.join(file)).unwrap()).unwrap();
    all[key] = value;
    fs::write(folder.join(file), all.to_string()).unwrap();
}

fn llama_folder() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    write_folder(&model("llama", 2), "llama", folder.path());
    folder
}

#[test]
fn a_folder_gives_the_tokens_and_logits_of_its_gguf() {
    let answer = |file: &Gguf| {
        let ends = Ends::new(file.clone()).unwrap();
        let text = Text::of(&ends).unwrap();
        let tokens = text.chat(&[Message { role: "user", content: "Is it 42°?".into() }]).unwrap();
        let logits = ends.logits(&Layers::new(file).unwrap().reference(&ends.embed(&tokens)));
        (tokens, text.ends().to_vec(), logits.values().to_vec())
    };
    for family in ["llama", "qwen2", "qwen3"] {
        let (source, folder) = (model(family, 2), tempfile::tempdir().unwrap());
        assert!(!is_hub_folder(folder.path()));
        write_folder(&source, family, folder.path());
        assert!(is_hub_folder(folder.path()));
        assert!(answer(&open_hub_folder(folder.path()).unwrap()) == answer(&source), "{family}");
    }
}

#[test]
fn llama_3_slows_its_long_waves_and_begins_each_prompt() {
    let folder = llama_folder();
    edit(
        folder.path(),
        "config.json",
        "rope_scaling",
        json!({
            "rope_type": "llama3", "factor": 8, "low_freq_factor": 1, "high_freq_factor": 4,
            "original_max_position_embeddings": 128,
        }),
    );
    let single = json!([{"SpecialToken": {"id": "<|im_start|>"}}, {"Sequence": {"id": "A"}}]);
    edit(
        folder.path(),
        "tokenizer.json",
        "post_processor",
        json!({"processors": [{}, {"single": single}]}),
    );
    let file = open_hub_folder(folder.path()).unwrap();
    assert_eq!(Text::new(&file.metadata).unwrap().prompt("").unwrap(), [1]);
    let factors = Architecture::of(&file).unwrap().attention(0).scaling.clone();
    // Pair 4 turns 2.04 times in 128 positions, so 0.346 of its frequency is kept and the rest slowed.
    assert_eq!((factors[2], factors[6]), (1.0, 8.0));
    assert!((factors[4] - 2.339).abs() < 0.002, "{}", factors[4]);
}

#[test]
fn what_is_not_understood_is_refused_by_name() {
    let index = "model.safetensors.index.json";
    for (file, key, value, why) in [
        ("config.json", "model_type", json!("gemma3_text"), "`gemma3_text` model is not a llama"),
        ("config.json", "hidden_act", json!("gelu"), "`hidden_act`"),
        ("config.json", "rope_scaling", json!({"type": "dynamic", "factor": 4}), "`dynamic`"),
        ("config.json", "quantization_config", json!({}), "`quantization_config`"),
        ("config.json", "hidden_size", json!(-1), "config.json cannot be read"),
        ("config.json", "head_dim", json!(48), "of shape"),
        ("config.json", "vocab_size", json!(10), "`vocab_size` is 10"),
        ("config.json", "tie_word_embeddings", json!(false), "`lm_head.weight`"),
        ("tokenizer.json", "pre_tokenizer", Value::Null, "tokenizer.json is of a kind"),
        (
            "tokenizer.json",
            "normalizer",
            json!({"type": "Lowercase"}),
            "tokenizer.json is of a kind",
        ),
        (index, "weight_map", json!({"a": "../convert"}), "in another folder"),
        (
            index,
            "weight_map",
            json!({"a": "absent.safetensors"}),
            "absent.safetensors cannot be read",
        ),
        (index, "weight_map", json!({"a": "config.json"}), "config.json cannot be read"),
    ] {
        let folder = llama_folder();
        edit(folder.path(), file, key, value);
        let refusal = open_hub_folder(folder.path()).err().expect(why).to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
}
