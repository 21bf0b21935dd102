//! Folders of safetensors. Each is written here from a GGUF model, and must be read as that model.

use std::{collections::BTreeMap, fs, path::Path};

use hearthmesh_audit::Form;
use hearthmesh_model::language::{
    Architecture, Ends, Gguf, Layers,
    convert::{is_hub_folder, open_hub_folder},
};
use hearthmesh_text::{Message, Text};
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
    let text = fs::read_to_string(folder.join(file)).unwrap_or("{}".into());
    let mut all: Value = serde_json::from_str(&text).unwrap();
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
        ("config.json", "model_type", json!("llama4"), "`llama4` model is of none of the kinds"),
        ("config.json", "hidden_act", json!("gelu"), "`hidden_act`"),
        ("config.json", "rope_scaling", json!({"type": "dynamic", "factor": 4}), "`dynamic`"),
        ("config.json", "quantization_config", json!({}), "`quantization_config`"),
        ("config.json", "hidden_size", json!(-1), "config.json cannot be read"),
        ("config.json", "head_dim", json!(48), "of shape"),
        ("config.json", "vocab_size", json!(10), "`vocab_size` is 10"),
        ("config.json", "tie_word_embeddings", json!(false), "`lm_head.weight`"),
        ("config.json", "is_causal", json!(false), "`is_causal`"),
        ("config.json", "logits_scaling", json!(8), "`logits_scaling`"),
        ("config.json", "rope_scaling", json!({"mrope_section": [4, 4]}), "`mrope_section`"),
        ("config.json", "eos_token_id", json!([2, 1_000_000]), "`eos_token_id`"),
        ("generation_config.json", "eos_token_id", json!("</s>"), "`eos_token_id`"),
        ("generation_config.json", "stop_strings", json!(["User:"]), "`stop_strings`"),
        ("tokenizer_config.json", "split_special_tokens", json!(true), "`split_special_tokens`"),
        ("tokenizer_config.json", "eos_token", json!("<unheard of>"), "`vocab_size`"),
        ("added_tokens.json", "<renamed>", json!(1), "`<renamed>`"),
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

#[test]
fn a_gguf_file_is_not_advised_for_a_family_that_is_not_served() {
    let folder = llama_folder();
    for kind in ["deepseek_v3", "glm4_moe", "gemma3n"] {
        edit(folder.path(), "config.json", "model_type", json!(kind));
        let refusal = open_hub_folder(folder.path()).err().unwrap().to_string();
        assert!(refusal.contains("are served: llama,") && !refusal.contains("GGUF"), "{refusal}");
    }
}

fn text_in(folder: &Path) -> Text {
    Text::new(&open_hub_folder(folder).unwrap().metadata).unwrap()
}

#[test]
fn every_end_token_that_a_folder_names_ends_an_answer() {
    let folder = llama_folder();
    let further_ends = || {
        let text = text_in(folder.path());
        Vec::from_iter(text.ends().iter().copied().filter(|it| *it > 2))
    };
    edit(folder.path(), "config.json", "eos_token_id", json!(70));
    assert_eq!(further_ends(), [70]);
    edit(folder.path(), "generation_config.json", "eos_token_id", json!([2, 71, 72]));
    assert_eq!(further_ends(), [71, 72]);

    edit(folder.path(), "generation_config.json", "suppress_tokens", json!([80]));
    edit(folder.path(), "generation_config.json", "do_sample", json!(false));
    let text = text_in(folder.path());
    assert_eq!((text.suppressed(), text.sampling().temperature), (&[80][..], 0.0));
}

/// `transformers` makes the same configuration of both in each pair.
#[test]
fn settings_mean_the_same_however_they_are_written() {
    let yarn = json!({"rope_type": "yarn", "factor": 4, "original_max_position_embeddings": 128});
    let ministrals = json!({
        "rope_type": "yarn", "factor": 16, "original_max_position_embeddings": 16_384,
        "rope_theta": 1e6, "mscale": 1, "mscale_all_dim": 1,
    });
    for pair in [
        [
            json!({"rope_parameters": {"rope_type": "default"}, "rope_scaling": yarn}),
            json!({"rope_scaling": yarn}),
        ],
        [
            json!({"original_max_position_embeddings": 128, "rope_scaling": {"type": "yarn", "factor": 4}}),
            json!({"rope_scaling": yarn}),
        ],
        [
            json!({"model_type": "ministral3"}),
            json!({"model_type": "ministral3", "rope_parameters": ministrals, "rms_norm_eps": 1e-5}),
        ],
        [
            json!({"is_causal": true, "_name_or_path": "a", "pretraining_tp": 2, "b": null}),
            json!({}),
        ],
    ] {
        let [given, plain] = pair.each_ref().map(|keys| {
            let folder = llama_folder();
            for (key, value) in keys.as_object().unwrap() {
                edit(folder.path(), "config.json", key, value.clone());
            }
            format!("{:?}", Architecture::of(&open_hub_folder(folder.path()).unwrap()).unwrap())
        });
        assert_eq!(given, plain, "{}", pair[0]);
    }
}

#[test]
fn tokens_count_wherever_a_folder_declares_them() {
    let next = text_in(llama_folder().path()).vocabulary();
    let by_id = json!({next.to_string(): {"content": "<plan>", "special": false}});
    for (file, key, value) in [
        ("tokenizer_config.json", "added_tokens_decoder", by_id),
        ("tokenizer_config.json", "extra_special_tokens", json!({"plan_token": "<plan>"})),
        ("added_tokens.json", "<plan>", json!(next)),
        ("special_tokens_map.json", "additional_special_tokens", json!([{"content": "<plan>"}])),
    ] {
        let folder = llama_folder();
        edit(folder.path(), "config.json", "vocab_size", json!(next + 8));
        edit(folder.path(), file, key, value);
        assert_eq!(text_in(folder.path()).encode("<plan>").unwrap(), [next as u32], "{key}");
    }
    let folder = llama_folder();
    edit(folder.path(), "tokenizer_config.json", "chat_template", json!("{{ bos_token }}"));
    edit(folder.path(), "special_tokens_map.json", "bos_token", json!("<|im_end|>"));
    assert_eq!(text_in(folder.path()).chat(&[]).unwrap(), [2]);
}

#[test]
fn a_template_for_tools_is_found_in_its_file_or_in_a_list() {
    let (in_files, in_a_list) = (llama_folder(), llama_folder());
    let further = in_files.path().join("additional_chat_templates");
    fs::create_dir(&further).unwrap();
    fs::write(further.join("tool_use.jinja"), "tools").unwrap();
    fs::write(in_files.path().join("chat_template.jinja"), "plain").unwrap();
    let list = json!([{"name": "tool_use", "template": "tools"}, {"name": "default", "template": "plain"}]);
    edit(in_a_list.path(), "tokenizer_config.json", "chat_template", list);
    for folder in [in_files, in_a_list] {
        let metadata = open_hub_folder(folder.path()).unwrap().metadata;
        assert_eq!(metadata.text("tokenizer.chat_template"), Some("plain"));
        assert_eq!(metadata.text("tokenizer.chat_template.tool_use"), Some("tools"));
    }
}

#[test]
fn a_folders_name_is_shown_and_changes_neither_the_files_nor_the_id() {
    let [first, second] = [llama_folder(), llama_folder()].map(|folder| {
        let model = Form::open(None, folder.path(), 2).unwrap().0;
        let manifest = model.language().unwrap().manifest().clone();
        assert_eq!(*manifest.name, *folder.path().file_name().unwrap());
        (model.id(), manifest.ends, manifest.stages)
    });
    assert_eq!(first, second);
}

#[test]
fn the_model_of_a_pool_of_format_2_is_made_again_from_its_folder() {
    // From the pool file that the released program wrote for this folder.
    let id = "fe6927180a8b3d16107563c63bf6a7d35bb749cb152fd3abaf7357f042bc9f7b";
    let id = <[u8; 32]>::try_from(hex::decode(id).unwrap()).unwrap();
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/convert/families/mistral3");
    assert_eq!(Form::find(id, &folder, 2).unwrap().id(), id);
}

#[test]
fn so_is_one_whose_configuration_was_misread() {
    let id = <[u8; 32]>::try_from(
        hex::decode("c0b3f258f5ab5387061e6ea92d66f7446d18a8ee4d24b6c6c1ca5f511c163076").unwrap(),
    )
    .unwrap();
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/convert/families/mistral3");
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().join("misread");
    fs::create_dir(&folder).unwrap();
    for file in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), folder.join(file.file_name())).unwrap();
    }
    let mut config: Value =
        serde_json::from_slice(&fs::read(folder.join("config.json")).unwrap()).unwrap();
    config["text_config"]["rope_scaling"] = json!({"rope_type": "linear", "factor": 2});
    edit(&folder, "config.json", "text_config", config["text_config"].take());
    assert_eq!(Form::find(id, &folder, 2).unwrap().id(), id);
}

/// As `apply_chat_template` does.
#[test]
fn a_chat_has_the_special_tokens_that_its_template_writes_and_no_others() {
    let folder = llama_folder();
    let single = json!([{"SpecialToken": {"id": "<|im_start|>"}}, {"Sequence": {"id": "A"}}]);
    edit(folder.path(), "tokenizer.json", "post_processor", json!({ "single": single }));
    for (key, value) in [
        ("pad_token", "<|im_end|>"),
        ("unk_token", "<|im_start|>"),
        ("chat_template", "{{ messages[0].content }}{{ pad_token }}{{ unk_token }}"),
    ] {
        edit(folder.path(), "tokenizer_config.json", key, json!(value));
    }
    let text = text_in(folder.path());
    let chat = text.chat(&[hearthmesh_text::Message { role: "user", content: "Hi".into() }]);
    assert_eq!(chat, text.encode("Hi<|im_end|><|im_start|>"));
    assert_eq!(text.prompt("").unwrap(), [1]);
}
