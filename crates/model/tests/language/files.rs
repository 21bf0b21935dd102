//! Splitting, and what is said of a file that cannot be served.

use std::fs;

use hearthmesh_audit::{Block, Calibrated};
use hearthmesh_emulator::any_stage;
use hearthmesh_model::{
    Model,
    language::{Architecture, Gguf, Manifest, tiny},
};
use rand::Rng;

use crate::{data, rng};

fn bytes_of(file: &Gguf) -> Vec<u8> {
    let mut bytes = Vec::new();
    file.write(&mut bytes).unwrap();
    bytes
}

fn refusal(bytes: Vec<u8>) -> Option<String> {
    let split = Gguf::parse(bytes.into()).and_then(|file| Model::split(file, 2));
    split.err().map(|why| why.to_string())
}

#[test]
fn each_role_needs_only_its_own_files_and_notices_a_changed_one() {
    let (folder, model) = (tempfile::tempdir().unwrap(), Model::tiny(5));
    model.save(folder.path()).unwrap();
    for gone in ["ends.gguf", "stage-1.gguf"] {
        fs::remove_file(folder.path().join(gone)).unwrap();
    }
    let mut bytes = fs::read(folder.path().join("stage-3.gguf")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(folder.path().join("stage-3.gguf"), bytes).unwrap();

    let opened = Model::open(folder.path().join("manifest.json")).unwrap();
    let language = opened.language().unwrap();
    assert_eq!(
        (opened.id(), language.manifest()),
        (model.id(), model.language().unwrap().manifest())
    );
    let layers: Vec<_> = language.manifest().stages.iter().map(|it| it.layers.clone()).collect();
    assert_eq!(layers, [0..4, 4..7, 7..10, 10..13, 13..16]);
    assert!(language.layers(1).is_ok());
    assert!(language.ends().err().unwrap().to_string().contains("ends.gguf"));
    assert!(language.layers(2).err().unwrap().to_string().contains("stage-3.gguf is not the file"));
    assert_ne!(model.id(), Model::tiny(4).id());
}

#[test]
fn any_run_of_layers_is_calibrated_as_in_a_pool() {
    let model = Model::tiny(4);
    let in_pool = model.block(2);
    assert_eq!(any_stage(&tiny(), 8..12).unwrap().calibration(), in_pool.calibration());
    assert!(any_stage(&tiny(), 12..17).is_err());
}

#[test]
fn a_manifest_cannot_name_a_file_outside_its_folder() {
    let mut manifest = Model::tiny(2).language().unwrap().manifest().clone();
    assert!(Manifest::parse(&manifest.to_json()).is_ok());
    manifest.stages[1].file = ["..", "pool.secret"].join("/");
    assert!(Manifest::parse(&manifest.to_json()).is_err());
}

#[test]
fn a_file_that_cannot_be_served_is_refused_with_the_reason() {
    type Change = fn(&mut Gguf);
    let changes: [(Change, &str); 8] = [
        (|it| it.metadata.set_text("general.architecture", "mamba"), "`mamba`"),
        (|it| it.metadata.set_integer("llama.expert_count", 8), "llama.expert_used_count"),
        (|it| it.metadata.set_text("llama.rope.scaling.type", "longrope"), "rope.scaling.type"),
        (|it| it.metadata.set_integer("llama.block_count", 1 << 31), "llama.block_count"),
        (|it| it.metadata.set_integer("llama.block_count", 1 << 20), "no tensor `blk.16."),
        (|it| it.metadata.set_integer("llama.feed_forward_length", 64), "128 by 128"),
        (|it| drop(it.tensors.remove("blk.9.ffn_up.weight")), "blk.9.ffn_up.weight"),
        (
            |it| drop(it.tensors.insert("blk.3.odd".into(), it.tensors["output.weight"].clone())),
            "odd",
        ),
    ];
    for (change, reason) in changes {
        let mut file = tiny();
        change(&mut file);
        let why = refusal(bytes_of(&file)).unwrap();
        assert!(why.contains(reason), "{why}");
    }
    let whole = bytes_of(&tiny());
    assert!(refusal(whole[..whole.len() - 100].into()).unwrap().contains("cut off"));
    assert!(refusal(whole[..500].into()).unwrap().contains("middle of its header"));
    let mut unknown = whole.clone();
    let name = b"blk.0.attn_k.weight";
    unknown[whole.windows(name.len()).position(|it| it == name).unwrap() + name.len() + 20] = 24;
    assert!(refusal(unknown).unwrap().contains("quantisation number 24"));
    let few_layers = Model::open_or_split(&data("llama.gguf"), 4).err().unwrap();
    assert_eq!(few_layers.to_string(), "its 3 layers make 2 to 3 stages");
}

#[test]
fn a_key_or_tensor_that_is_not_understood_is_refused_by_name() {
    let numbers = [
        ("llama.rope.scaling.attn_factor", 1.3),
        ("llama.attention.causal", 0.0),
        ("llama.attention.sliding_window", 64.0),
        ("llama.rope.scale_linear", -4.0),
        ("llama.rope.scaling.type", 2.0),
        ("llama.not_yet_invented", 1.0),
        ("prism.hadamard.version", 1.0),
        ("qwen2.rope.freq_base", 1.0),
    ];
    let refuses = |file: &Gguf, name: &str| {
        let why = refusal(bytes_of(file)).expect(name);
        assert!(why.contains(name.trim_start_matches("llama.")), "{why}");
    };
    for (key, value) in numbers {
        let mut file = tiny();
        file.metadata.set_number(key, value);
        refuses(&file, key);
    }
    for key in ["llama.rope.freq_base", "llama.final_logit_softcapping"] {
        let mut file = tiny();
        file.metadata.set_text(key, "30");
        refuses(&file, key);
    }
    for name in ["blk.16.ffn_up.weight", "blk.01.ffn_up.weight"] {
        let mut file = tiny();
        file.tensors.insert(name.into(), file.tensors["blk.1.ffn_up.weight"].clone());
        refuses(&file, name);
    }
    for (name, twin) in [("general.name", "general.nam_"), ("output.weight", "output.weigh_")] {
        let mut file = tiny();
        if let Some(tensor) = file.tensors.get(name) {
            file.tensors.insert(twin.into(), tensor.clone());
        } else {
            file.metadata.set_text(twin, "another");
        }
        let mut bytes = bytes_of(&file);
        let at = bytes.windows(twin.len()).position(|it| it == twin.as_bytes()).unwrap();
        bytes[at..][..name.len()].copy_from_slice(name.as_bytes());
        assert!(refusal(bytes).expect(name).contains(&format!("`{name}` twice")));
    }
}

#[test]
fn keys_that_do_nothing_pass_and_an_older_name_is_read() {
    let frequencies = |keys: &[(&str, f32)]| {
        let mut file = tiny();
        keys.iter().for_each(|(key, value)| file.metadata.set_number(key, *value));
        Architecture::of(&file).unwrap().attention(0).frequencies.clone()
    };
    let idle = [
        ("llama.attention.causal", 1.0),
        ("llama.attention.sliding_window", 4096.0),
        ("llama.attention.layer_norm_epsilon", 1e-5),
        ("llama.expert_count", 0.0),
        ("llama.expert_group_count", 1.0),
        ("llama.expert_used_count", 0.0),
        ("quantize.imatrix.chunks_count", 9.0),
    ];
    assert_eq!(frequencies(&idle), frequencies(&[]));
    let older = frequencies(&[("llama.rope.scale_linear", 4.0)]);
    assert_eq!(older, frequencies(&[("llama.rope.scaling.factor", 4.0)]));
    assert_ne!(older, frequencies(&[]));
}

#[test]
fn gemmas_windows_may_be_listed_layer_by_layer() {
    let key = "gemma3.attention.sliding_window_pattern";
    let mut file = Gguf::open(&data("gemma3.gguf")).unwrap();
    let listed = [1, 1, 0, 1, 1, 0, 1];
    file.metadata.set_integers(key, &listed);
    let model = Architecture::of(&file).unwrap();
    assert!((0..7).all(|at| model.attention(at).window.is_some() == (listed[at] == 1)));
    assert_eq!(refusal(bytes_of(&file)), None, "each stage reads the whole model's list");
    file.metadata.set_integers(key, &[1, 1, 0, 1, 0, 1, 1]);
    assert!(refusal(bytes_of(&file)).expect("it does not repeat").contains(key));
}

#[test]
fn no_damage_to_a_header_causes_a_panic() {
    let mut rng = rng(1);
    for family in ["llama", "gemma3"] {
        let whole = fs::read(data(&format!("{family}.gguf"))).unwrap();
        let refused = (0..600).filter_map(|_| {
            let (mut bytes, at) = (whole.clone(), rng.random_range(0..3000));
            let byte = [0, 1, 0x7f, 0xff, rng.random()][rng.random_range(0..5)];
            bytes[at..at + [1, 1, 4, 8][rng.random_range(0..4)]].fill(byte);
            refusal(bytes)
        });
        assert!(refused.count() > 300);
    }
}
