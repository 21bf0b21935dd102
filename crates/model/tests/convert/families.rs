//! Small models of each family, against what `transformers` gave: see `make_families.py` and `make_later_families.py`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use hearthmesh_audit::Calibrated;
use hearthmesh_exact::{
    Device, Rows, conformance,
    cpu::{Cpu, CpuOptions, Instructions},
    definition,
};
use hearthmesh_model::{
    Matrix, Model,
    language::{
        Architecture, Cache, Ends, Exact, Gguf, Layers, Quantisation, Stored,
        convert::{
            Options, Weights, open_hub_folder, ordinary, read_embedding, read_head, read_stage,
        },
        stage_of,
    },
};
use hearthmesh_text::{Allowed, CallReader, Part, Text, Tool};
use serde_json::{Value, json};

use crate::{converted, converted_in, error, to};

const MIXTURES: [&str; 5] = ["mixtral", "gemma4-moe", "qwen3.5-moe", "qwen3-moe", "gpt-oss"];
const OTHERS: [&str; 9] =
    ["mistral3", "smollm3", "qwen3.5", "gemma3", "gemma4", "granite", "glm4", "phi3", "fp8"];

#[derive(serde::Deserialize)]
struct Recorded {
    text: String,
    tokens: Vec<u32>,
    /// After each token, with its log-probability.
    likeliest: Vec<(usize, f32)>,
}

impl Recorded {
    /// How far each row of `logits` is off, the least first.
    fn errors(&self, logits: &[f32]) -> Vec<f32> {
        let rows = logits.chunks(logits.len() / self.tokens.len()).zip(&self.likeliest);
        let mut errors = Vec::from_iter(rows.map(|(row, (token, theirs))| {
            (row[*token] - row.iter().map(|it| it.exp()).sum::<f32>().ln() - theirs).abs()
        }));
        errors.sort_by(f32::total_cmp);
        errors
    }
}

fn folder_of(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/convert/families").join(name)
}

fn open(name: &str) -> (Gguf, Recorded) {
    let folder = folder_of(name);
    let recorded = serde_json::from_slice(&fs::read(folder.join("recorded.json")).unwrap());
    (open_hub_folder(&folder).unwrap(), recorded.unwrap())
}

/// What its converter made of that folder, if that was kept.
fn from_llama_cpp(name: &str) -> Option<Gguf> {
    let path = folder_of(&format!("{name}.gguf"));
    path.exists().then(|| Gguf::open(&path).unwrap())
}

fn put(file: &mut Gguf, name: &str, values: &[f32], width: usize) {
    file.tensors.insert(name.into(), Stored::quantise(values, width, Quantisation::F32));
}

/// With all experts' matrices in one tensor, as a GGUF file has them.
fn stacked(source: &Gguf) -> Gguf {
    let mut file = source.clone();
    for name in source.tensors.keys().filter_map(|name| name.strip_suffix(".0.weight")) {
        let each =
            (0..4).map_while(|expert| file.tensors.remove(&format!("{name}.{expert}.weight")));
        let each = Vec::from_iter(each);
        let values = Vec::from_iter(each.iter().flat_map(Stored::to_f32));
        put(&mut file, &format!("{name}_exps.weight"), &values, each[0].width());
    }
    Gguf::parse(crate::bytes_of(&file).into()).unwrap()
}

#[test]
fn the_tokens_and_the_reference_match_transformers() {
    for name in MIXTURES.into_iter().chain(OTHERS) {
        let (folder, recorded) = open(name);
        for file in [stacked(&folder), folder].into_iter().chain(from_llama_cpp(name)) {
            let (ends, layers) = (Ends::new(file.clone()).unwrap(), Layers::new(&file).unwrap());
            assert_eq!(Text::of(&ends).unwrap().prompt(&recorded.text).unwrap(), recorded.tokens);
            let x = ends.embed(&recorded.tokens);
            let y = layers.reference(&x);
            let worst = recorded.errors(ends.logits(&y).values()).pop().unwrap();
            println!("{name}: off by at most {worst} nats");
            assert!(worst < 1e-4, "{name}");

            let mut cache = Cache::default();
            for rows in [0..1, 1..20, 20..21] {
                let step = layers.forward(&x.slice(rows.clone()), &mut cache, &mut Exact);
                assert_eq!(step, y.slice(rows), "{name}");
            }
            cache.truncate(7);
            assert_eq!(
                layers.forward(&x.slice(7..9), &mut cache, &mut Exact),
                y.slice(7..9),
                "{name}"
            );
        }
    }
}

#[test]
fn a_scale_beside_a_matrix_multiplies_it_or_each_experts_part() {
    let (source, recorded) = open("mixtral");
    let mut file = stacked(&source);
    for (stem, scales) in [("blk.0.attn_q", &[0.25][..]), ("blk.1.ffn_up_exps", &[2., 0.5, 8., 1.])]
    {
        let matrix = file.tensors[&format!("{stem}.weight")].clone();
        let values = matrix.to_f32();
        let parts = values.chunks(values.len() / scales.len()).zip(scales);
        let divided = parts.flat_map(|(part, scale)| part.iter().map(move |it| it / scale));
        put(&mut file, &format!("{stem}.weight"), &Vec::from_iter(divided), matrix.width());
        put(&mut file, &format!("{stem}.scale"), scales, scales.len());
        put(&mut file, &format!("{stem}.input_scale"), &[3.0], 1);
    }
    let saved = tempfile::NamedTempFile::new().unwrap();
    fs::write(&saved, crate::bytes_of(&file)).unwrap();
    let read = Gguf::open(saved.path()).unwrap();

    let x = Ends::new(source.clone()).unwrap().embed(&recorded.tokens);
    let [right, found] = [&source, &read].map(|it| Layers::new(it).unwrap().reference(&x));
    assert_eq!(right, found);
    converted(&read, &to(Weights::W8)).unwrap();
}

/// A few rows go to other experts than in `f32`, so this does not judge by the worst.
#[test]
fn the_integers_lie_near_transformers() {
    for name in MIXTURES.into_iter().chain(OTHERS) {
        let (source, recorded) = open(name);
        for (weights, most) in [(Weights::W8, 0.04), (Weights::W4, 0.25)] {
            let stages =
                Vec::from_iter(Architecture::of(&source).unwrap().layers.map(|it| it..it + 1));
            let (files, quality) = converted_in(&source, &stages, &to(weights)).unwrap();
            let embedding = read_embedding(files.last().unwrap()).unwrap();
            let mut rows = Rows::new(embedding.width);
            for token in recorded.tokens.iter().map(|token| *token as usize) {
                rows.append(&embedding.slice(token..token + 1));
            }
            for file in &files[..files.len() - 1] {
                let input = Matrix::new(rows.width, rows.decode()).unwrap();
                rows = definition::run_stage(&read_stage(file).unwrap(), &rows);
                let floats = Layers::new(&ordinary(file, Quantisation::F32).unwrap()).unwrap();
                let right = floats.reference(&input);
                let is_near =
                    |at: &usize| error(&rows.slice(*at..at + 1).decode(), right.row(*at)) < 0.04;
                let near = (0..right.rows()).filter(is_near).count();
                assert!(
                    10 * near > 9 * right.rows(),
                    "{name}, {weights}: {near} of {}",
                    right.rows()
                );
            }
            let mut logits = definition::logits(&read_head(files.last().unwrap()).unwrap(), &rows);
            if let Some(cap) = Architecture::of(&source).unwrap().logit_cap {
                logits.iter_mut().for_each(|it| *it = cap * (*it / cap).tanh());
            }
            let errors = recorded.errors(&logits);
            let median = errors[errors.len() / 2];
            println!("{name}, {weights}: usually off by {median} nats; {quality}");
            // Its three recurrences multiply any error, and some rows then go to other experts.
            let times = if name == "qwen3.5-moe" { 2.0 } else { 1.0 };
            assert!(median < times * most, "{name}, {weights}");
        }
    }
}

/// `conformance` cuts each session into chunks at random, batches them, and rewinds wrong guesses.
#[test]
fn each_familys_bits_are_the_same_on_every_kernel_and_for_any_chunking() {
    let start = |(instructions, threads)| Cpu::new(CpuOptions { threads, instructions }).unwrap();
    let cpus = Vec::from_iter(Instructions::available().into_iter().zip(1..).map(start));
    for name in MIXTURES.into_iter().chain(OTHERS) {
        let (folder, recorded) = open(name);
        let sources = Vec::from_iter([folder].into_iter().chain(from_llama_cpp(name)));
        let each = sources.iter().flat_map(|it| [(it, Weights::W8), (it, Weights::W4)]);
        for ((source, weights), seed) in each.zip(0..) {
            let (files, _) = converted(source, &to(weights)).unwrap();
            let (ends, stages) = files.split_last().unwrap();
            let (embedding, head) = (read_embedding(ends).unwrap(), read_head(ends).unwrap());
            // Longer than two pages, and than any window.
            let mut rows = Rows::new(embedding.width);
            for token in recorded.tokens.iter().cycle().take(150).map(|it| *it as usize) {
                rows.append(&embedding.slice(token..token + 1));
            }
            for stage in stages.iter().map(|it| read_stage(it).unwrap()) {
                let sessions = [rows.slice(0..1), rows.slice(0..40), rows.clone()];
                for cpu in &cpus {
                    let checked = conformance::check_stage(cpu, &stage, &sessions, seed);
                    assert!(checked.is_ok(), "{name}, {weights}, {}: {checked:?}", cpu.name());
                }
                rows = definition::run_stage(&stage, &rows);
            }
            for cpu in &cpus {
                let checked = conformance::check_head(cpu, &head, &rows);
                assert!(checked.is_ok(), "{name}, {weights}, {}: {checked:?}", cpu.name());
            }
        }
    }
}

/// The folders have them at a quarter, since three in a row multiply any error. So this holds each layer by itself,
/// and holds the whole against floats that take in errors of the same sizes, in other directions.
#[test]
fn recurrences_at_full_size_are_off_by_no_more_than_rounding_explains() {
    for name in ["qwen3.5", "qwen3.5-moe"] {
        let (mut source, recorded) = open(name);
        for layer in 0..3 {
            let output = format!("blk.{layer}.attn_output.weight");
            crate::change(&mut source, &output, |all| all.iter_mut().for_each(|it| *it *= 4.0));
        }
        let stages = Vec::from_iter((0..4).map(|it| it..it + 1));
        let (files, _) = converted_in(&source, &stages, &to(Weights::W8)).unwrap();
        let floats =
            |file: &Gguf| Layers::new(&ordinary(file, Quantisation::F32).unwrap()).unwrap();
        let table = read_embedding(files.last().unwrap()).unwrap();
        let mut rows = Rows::new(table.width);
        recorded
            .tokens
            .iter()
            .for_each(|it| rows.append(&table.slice(*it as usize..*it as usize + 1)));
        let decoded = |rows: &Rows| Matrix::new(rows.width, rows.decode()).unwrap();
        let errors = |found: &Matrix, right: &Matrix| {
            let mut all =
                Vec::from_iter((0..right.rows()).map(|it| error(found.row(it), right.row(it))));
            all.sort_by(f32::total_cmp);
            [all[all.len() / 2], all[all.len() * 9 / 10]]
        };
        let (mut clean, mut noisy) = (decoded(&rows), decoded(&rows));
        for file in &files[..4] {
            let layer = floats(file);
            let right = layer.reference(&decoded(&rows));
            rows = definition::run_stage(&read_stage(file).unwrap(), &rows);
            let found = decoded(&rows);
            let own = errors(&found, &right);
            // Each row's own error, moved to other channels.
            let (width, next) = (found.width(), layer.reference(&noisy));
            let shaken = next.values().iter().enumerate().map(|(at, value)| {
                let other = at - at % width + (7 * at + 3) % width;
                value + found.values()[other] - right.values()[other]
            });
            noisy = Matrix::new(width, shaken.collect()).unwrap();
            clean = layer.reference(&clean);
            let [whole, explained] = [&found, &noisy].map(|it| errors(it, &clean)[0]);
            println!("{name}: a layer is off by {own:?}; so far {whole}, and floats {explained}");
            assert!(own[1] < 0.04 && whole < 1.2 * explained, "{name}");
        }
    }
}

#[test]
fn an_expert_that_calibration_never_chose_is_as_good_as_one_that_it_always_chose() {
    let (source, recorded) = open("mixtral");
    let favouring_the_first = |bias: f32| {
        let mut file = source.clone();
        put(&mut file, "blk.0.ffn_gate_inp.bias", &[bias, 0.0, 0.0, 0.0], 4);
        // A huge channel, which only calibration can find.
        crate::change(&mut file, "blk.0.ffn_norm.weight", |gains| gains[5] *= 50.0);
        file
    };
    let x = Ends::new(source.clone()).unwrap().embed(&recorded.tokens);
    let right =
        Layers::new(&stage_of(&favouring_the_first(1e3), 0..1).unwrap()).unwrap().reference(&x);
    let [never, always] = [-1e3, 1e3].map(|bias| {
        let (files, _) = converted(&favouring_the_first(bias), &to(Weights::W8)).unwrap();
        let mut stage = read_stage(&files[0]).unwrap();
        stage.layers[0].router.as_mut().unwrap().projection.biases = Some(vec![1e3, 0.0, 0.0, 0.0]);
        let y = definition::run_stage(&stage, &Rows::encode(x.width(), x.values()));
        error(&y.decode(), right.values())
    });
    println!("never chosen: {never}; always chosen: {always}");
    assert!(never < 1.2 * always && always < 0.04);
}

#[test]
fn experts_are_not_served_in_floats_nor_with_other_routing() {
    for name in MIXTURES {
        let refusal = Model::split(open(name).0, 2).err().unwrap().to_string();
        assert!(refusal.contains("served only in integers"), "{refusal}");
    }
    for (key, value) in [("llama.expert_gating_func", 2), ("llama.expert_used_count", 5)] {
        let (mut file, _) = open("mixtral");
        file.metadata.set_integer(key, value);
        assert!(Architecture::of(&file).unwrap_err().to_string().contains(key));
    }
}

#[test]
fn files_that_wait_on_a_disk_are_the_same_and_leave_nothing_behind() {
    let disk = tempfile::tempdir().unwrap();
    let pool = disk.path().join("new/pool");
    let [in_memory, on_disk] = [None, Some(pool.clone())].map(|scratch| {
        let options = Options { scratch, ..Options::default() };
        Model::convert(&folder_of("gpt-oss"), 2, options).unwrap().0
    });
    assert_eq!(fs::read_dir(disk.path()).unwrap().count(), 0);
    on_disk.save(&pool).unwrap();
    let saved = Model::open(&pool).unwrap();
    assert_eq!(saved.id(), in_memory.id());
    let language = saved.language().unwrap();
    assert!(language.exact(1).is_ok() && language.manifest().is_exact_only);
}

#[test]
fn mistral_3_ends_its_context_where_it_would_scale_queries() {
    assert_eq!(Architecture::of(&open("mistral3").0).unwrap().context_length, 256);
}

#[test]
fn so_does_phi_where_it_would_turn_by_other_frequencies() {
    for file in [open("phi3").0, from_llama_cpp("phi3").unwrap()] {
        let model = Architecture::of(&file).unwrap();
        assert_eq!((model.context_length, model.published_context), (256, 1024));
    }
}

#[test]
fn a_file_that_has_been_opened_and_saved_opens_as_it_was() {
    for file in MIXTURES.into_iter().chain(OTHERS).filter_map(from_llama_cpp) {
        let (saved, bytes) = (tempfile::NamedTempFile::new().unwrap(), crate::bytes_of(&file));
        fs::write(&saved, &bytes).unwrap();
        assert!(crate::bytes_of(&Gguf::open(saved.path()).unwrap()) == bytes);
    }
}

#[test]
fn the_small_gemmas_whose_layers_depend_on_others_are_refused_by_name() {
    for key in ["gemma4.embedding_length_per_layer_input", "gemma4.attention.shared_kv_layers"] {
        let mut file = open("gemma4").0;
        file.metadata.set_integer(key, 2);
        assert!(Architecture::of(&file).unwrap_err().to_string().contains(key));
    }
}

#[test]
fn no_size_that_a_file_claims_causes_a_panic() {
    let (saved, mut refused) = (tempfile::NamedTempFile::new().unwrap(), 0);
    for name in MIXTURES.into_iter().chain(OTHERS) {
        let Ok(bytes) = fs::read(folder_of(&format!("{name}.gguf"))) else { continue };
        let sound = Gguf::parse(bytes.into()).unwrap();
        let keys = sound
            .metadata
            .keys()
            .filter(|it| !it.starts_with("general.") && !it.starts_with("tokenizer."));
        for (key, size) in keys
            .flat_map(|key| [0, 1, 3, 64, (1 << 24) - 1, u32::MAX as usize].map(|size| (key, size)))
        {
            let mut file = sound.clone();
            file.metadata.set_integer(key, size);
            fs::write(&saved, crate::bytes_of(&file)).unwrap();
            let x = |it: &Gguf| Ends::new(it.clone()).map(|ends| ends.embed(&[5, 6]));
            let y =
                Gguf::open(saved.path()).and_then(|it| Ok(Layers::new(&it)?.reference(&x(&it)?)));
            refused += usize::from(y.is_err());
        }
    }
    assert!(refused > 400, "{refused}");
}

#[test]
fn no_setting_of_a_folder_causes_a_panic() {
    let (folder, mut refused) = (tempfile::tempdir().unwrap(), 0);
    for name in MIXTURES.into_iter().chain(OTHERS) {
        for file in fs::read_dir(folder_of(name)).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
        let path = folder.path().join("config.json");
        let sound: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let part = if sound["text_config"].is_object() { "/text_config" } else { "" };
        for key in sound
            .pointer(part)
            .unwrap()
            .as_object()
            .unwrap()
            .keys()
            .filter(|it| *it != "vocab_size")
        {
            for value in
                [json!(0), json!(3), json!(u32::MAX), json!([]), json!({"full_attention": {}})]
            {
                let mut config = sound.clone();
                config.pointer_mut(part).unwrap()[key] = value;
                fs::write(&path, config.to_string()).unwrap();
                refused += usize::from(
                    open_hub_folder(folder.path()).and_then(|it| Layers::new(&it)).is_err(),
                );
            }
        }
    }
    assert!(refused > 800, "{refused}");
}

#[test]
fn a_key_says_whether_yarn_rounds_and_else_the_family_does() {
    for (name, family, usual) in [("gpt-oss", "gpt-oss", false), ("qwen3-moe", "qwen3moe", true)] {
        let frequencies = |rounds: Option<bool>| {
            let (mut file, key) = (open(name).0, format!("{family}.rope.scaling.yarn_truncate"));
            rounds.inspect(|it| file.metadata.set_flag(&key, *it));
            Architecture::of(&file).unwrap().attention(1).frequencies.clone()
        };
        assert_eq!(frequencies(None), frequencies(Some(usual)));
        assert_ne!(frequencies(None), frequencies(Some(!usual)));
    }
}

#[test]
fn an_answer_in_channels_comes_apart_into_thinking_words_and_a_call() {
    let text = Text::new(&open("gpt-oss").0.metadata).unwrap();
    assert_eq!(text.ends(), text.encode("<|return|><|call|>").unwrap());
    let tools = vec![Tool::new("sum", &Value::Null, false).unwrap()];
    let allowed =
        Allowed { tools, thinking: text.thinking("<|start|>assistant"), ..Allowed::default() };
    let read = |said: &str| {
        let (mut decoder, mut reader) =
            (text.calls().decoder(&allowed), CallReader::new(text.calls(), &allowed));
        let mut parts = Vec::new();
        for token in text.encode(said).unwrap() {
            parts.extend(reader.push(&decoder.push(text.shown(token), &[]).0, false));
        }
        parts.extend(reader.push(&decoder.finish(&[]).0, true));
        let [mut thought, mut words, mut call] = [const { String::new() }; 3];
        for part in parts {
            match part {
                Part::Thought(more) => thought += &more,
                Part::Words(more) => words += &more,
                Part::Call(name) => call += &name,
                Part::Argument(letter) => call.push(letter),
            }
        }
        [thought, words, call]
    };
    let call =
        "<|channel|>commentary to=functions.sum <|constrain|>json<|message|>{\"a\": 1}<|call|>";
    let remark = format!("<|channel|>commentary<|message|>Wait.<|end|><|start|>assistant{call}");
    for (said, words, called) in [
        ("<|channel|>final<|message|>1 < 2 <<|return|>", "1 < 2 <", ""),
        ("<|channel|>fin", "", ""),
        (call, "", "sum{\"a\": 1}"),
        (&remark, "Wait.", "sum{\"a\": 1}"),
    ] {
        assert_eq!(read(said), ["", words, called]);
        let thinking = "<|channel|>analysis<|message|>Hm.<|end|><|start|>assistant";
        assert_eq!(read(&format!("{thinking}{said}")), ["Hm.", words, called]);
    }
}
