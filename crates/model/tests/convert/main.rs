//! Conversion to the integer arithmetic, and its files.

mod families;
mod hub;

use hearthmesh_exact::{Precision, Rows, Values, definition};
use hearthmesh_model::{
    Matrix, ModelError,
    language::{
        Architecture, Ends, Gguf, Layers, Quantisation, Stored,
        convert::{
            Options, Quality, Technique, Weights, convert, ordinary, read_embedding, read_head,
            read_stage,
        },
        stage_of, tiny,
    },
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

const FAMILIES: [&str; 4] = ["llama", "qwen2", "qwen3", "gemma3"];
const WIDTH: usize = 64;
const HIDDEN: usize = 96;
const HEAD_SIZE: usize = 32;

/// Random weights, with all that sets the family apart, and the tokenizer of `tiny`.
fn model(family: &str, layers: usize) -> Gguf {
    let mut file = tiny();
    let tokens = file.tensors["token_embd.weight"].rows();
    file.tensors.clear();
    file.metadata.retain(|key| key.starts_with("tokenizer."));
    file.metadata.set_text("general.architecture", family);
    let mut sizes = vec![
        ("block_count", layers),
        ("context_length", 512),
        ("embedding_length", WIDTH),
        ("feed_forward_length", HIDDEN),
        ("attention.head_count", 4),
        ("attention.head_count_kv", 2),
        ("attention.key_length", HEAD_SIZE),
    ];
    let mut vectors = vec![("attn_norm.weight", WIDTH), ("ffn_norm.weight", WIDTH)];
    let [queries, keys] = [4 * HEAD_SIZE, 2 * HEAD_SIZE];
    if family.ends_with('3') {
        vectors.extend([("attn_q_norm.weight", HEAD_SIZE), ("attn_k_norm.weight", HEAD_SIZE)]);
    } else {
        vectors.extend([("attn_q.bias", queries), ("attn_k.bias", keys), ("attn_v.bias", keys)]);
    }
    if family == "gemma3" {
        sizes.extend([("attention.sliding_window", 8), ("attention.sliding_window_pattern", 2)]);
        vectors.extend([("post_attention_norm.weight", WIDTH), ("post_ffw_norm.weight", WIDTH)]);
    }
    for (key, size) in sizes {
        file.metadata.set_integer(&format!("{family}.{key}"), size);
    }

    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut add = |name: String, rows: usize, width: usize| {
        let (mean, deviation) =
            if rows == 1 { (1.0, 0.3) } else { (0.0, (width as f32).powf(-0.5)) };
        let draw = |_| mean + deviation * rng.sample::<f32, _>(StandardNormal);
        let values: Vec<f32> = (0..rows * width).map(draw).collect();
        file.tensors.insert(name, Stored::quantise(&values, width, Quantisation::F32));
    };
    add("token_embd.weight".into(), tokens, WIDTH);
    add("output_norm.weight".into(), 1, WIDTH);
    for layer in 0..layers {
        vectors.iter().for_each(|(name, size)| add(format!("blk.{layer}.{name}"), 1, *size));
        for (name, rows, width) in [
            ("attn_q", queries, WIDTH),
            ("attn_k", keys, WIDTH),
            ("attn_v", keys, WIDTH),
            ("attn_output", WIDTH, queries),
            ("ffn_gate", HIDDEN, WIDTH),
            ("ffn_up", HIDDEN, WIDTH),
            ("ffn_down", WIDTH, HIDDEN),
        ] {
            add(format!("blk.{layer}.{name}.weight"), rows, width);
        }
    }
    file
}

fn change(file: &mut Gguf, name: &str, how: impl Fn(&mut [f32])) {
    let (mut values, width) = (file.tensors[name].to_f32(), file.tensors[name].width());
    how(&mut values);
    file.tensors.insert(name.into(), Stored::quantise(&values, width, Quantisation::F32));
}

fn bytes_of(file: &Gguf) -> Vec<u8> {
    let mut bytes = Vec::new();
    file.write(&mut bytes).unwrap();
    bytes
}

/// Two stages and the ends, as they are read from a disk.
fn converted(source: &Gguf, options: &Options) -> Result<(Vec<Gguf>, Quality), ModelError> {
    let layers = Architecture::of(source)?.layers.len();
    converted_in(source, &[0..layers / 2, layers / 2..layers], options)
}

fn converted_in(
    source: &Gguf,
    stages: &[std::ops::Range<usize>],
    options: &Options,
) -> Result<(Vec<Gguf>, Quality), ModelError> {
    let mut files = Vec::new();
    let quality = convert(source, stages, options, hearthmesh_text::sessions, |_, file| {
        files.push(Gguf::parse(bytes_of(&file).into())?);
        Ok(())
    })?;
    Ok((files, quality))
}

fn to(weights: Weights) -> Options {
    Options { weights, ..Options::default() }
}

fn divergence(source: &Gguf, weights: Weights, without: &[Technique]) -> f64 {
    let options = Options { without: without.into(), ..to(weights) };
    converted(source, &options).unwrap().1.divergence()
}

/// The size of the difference, as a share of that of `right`.
fn error(values: &[f32], right: &[f32]) -> f32 {
    assert_eq!(values.len(), right.len());
    let squares: f32 = values.iter().zip(right).map(|(a, b)| (a - b).powi(2)).sum();
    (squares / right.iter().map(|it| it * it).sum::<f32>()).sqrt()
}

#[test]
fn each_family_converts_and_its_ordinary_weights_lie_near_the_integers() {
    let tokens: Vec<u32> = (100..140).collect();
    for family in FAMILIES {
        let source = model(family, 4);
        let source_ends = Ends::new(source.clone()).unwrap();
        for (weights, most, most_error) in [(Weights::W8, 0.002, 0.04), (Weights::W4, 0.08, 0.3)] {
            let (files, quality) = converted(&source, &to(weights)).unwrap();
            assert!(quality.divergence() < most, "{family}, {weights}: {quality}");
            let ends = Ends::new(ordinary(&files[2], Quantisation::F32).unwrap()).unwrap();
            let mut rows = read_embedding(&files[2]).unwrap().slice(100..140);
            assert!(error(&rows.decode(), ends.embed(&tokens).values()) < 1e-6);
            assert!(error(&rows.decode(), source_ends.embed(&tokens).values()) < 0.01);
            let floats = |rows: &Rows| Matrix::new(WIDTH, rows.decode()).unwrap();
            for (file, layers) in files.iter().zip([0..2, 2..4]) {
                let stage = read_stage(file).unwrap();
                let is_w4 = matches!(
                    stage.layers[0].feed_forwards[0].gate_up.matrix.values,
                    Values::W4 { .. }
                );
                assert_eq!(is_w4, weights == Weights::W4);
                let input = floats(&rows);
                rows = definition::run_stage(&stage, &rows);
                let off = |file: Gguf| {
                    error(&rows.decode(), Layers::new(&file).unwrap().reference(&input).values())
                };
                let from_source = off(stage_of(&source, layers).unwrap());
                assert!(from_source < most_error, "{family}, {weights}: {from_source}");
                for stored in [Quantisation::F32, Quantisation::Q8_0] {
                    let from_ordinary = off(ordinary(file, stored).unwrap());
                    assert!(from_ordinary < 0.04, "{family}, {weights}: {from_ordinary}");
                }
            }
            let logits = definition::logits(&read_head(&files[2]).unwrap(), &rows);
            assert!(error(&logits, ends.logits(&floats(&rows)).values()) < 0.015);
        }
    }
}

#[test]
fn w8_has_the_same_bytes_on_any_number_of_threads() {
    let on = |threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let (files, _) = pool.install(|| converted(&tiny(), &Options::default())).unwrap();
        blake3::hash(&files.iter().flat_map(bytes_of).collect::<Vec<_>>())
    };
    assert_eq!(on(1), on(3));
}

#[test]
fn smoothing_saves_a_model_with_a_huge_channel() {
    let mut source = model("llama", 2);
    change(&mut source, "blk.0.ffn_norm.weight", |gains| gains[5] *= 100.0);
    for name in ["blk.0.ffn_gate.weight", "blk.0.ffn_up.weight"] {
        change(&mut source, name, |all| all.chunks_mut(WIDTH).for_each(|row| row[5] /= 100.0));
    }
    let with = divergence(&source, Weights::W8, &[]);
    assert!(3.0 * with < divergence(&source, Weights::W8, &[Technique::Smoothing]));
}

#[test]
fn balance_saves_a_model_with_huge_keys() {
    let mut source = model("qwen3", 2);
    for (name, factor) in
        [("blk.0.attn_k_norm.weight", 60.0), ("blk.0.attn_q_norm.weight", 1.0 / 60.0)]
    {
        change(&mut source, name, |gains| [3, 19].into_iter().for_each(|at| gains[at] *= factor));
    }
    let with = divergence(&source, Weights::W8, &[]);
    assert!(3.0 * with < divergence(&source, Weights::W8, &[Technique::Balance]));
}

#[test]
fn feedback_loses_less_than_plain_rounding() {
    let source = model("llama", 2);
    let with = divergence(&source, Weights::W4, &[]);
    assert!(1.3 * with < divergence(&source, Weights::W4, &[Technique::Feedback]));
}

#[test]
fn huge_inputs_take_two_bytes_and_keep_eight_bits_as_the_last_layer_does() {
    let mut source = model("qwen3", 2);
    // With one value left, and that behind a steep gate, the usual row is nearly nothing.
    change(&mut source, "blk.0.ffn_up.weight", |all| all[WIDTH..].fill(0.0));
    change(&mut source, "blk.0.ffn_gate.weight", |all| all.iter_mut().for_each(|it| *it *= -10.0));
    let (files, _) = converted(&source, &to(Weights::W4)).unwrap();
    let layer = &read_stage(&files[0]).unwrap().layers[0];
    assert_eq!(layer.feed_forwards[0].gate_up.precision, Precision::OneByte);
    assert_eq!(layer.feed_forwards[0].down.precision, Precision::TwoBytes);
    assert!(matches!(layer.feed_forwards[0].down.matrix.values, Values::W8(_)));
    assert!(matches!(layer.feed_forwards[0].gate_up.matrix.values, Values::W4 { .. }));
    let last = &read_stage(&files[1]).unwrap().layers[0];
    assert!(matches!(last.feed_forwards[0].gate_up.matrix.values, Values::W8(_)));
}

#[test]
fn a_model_that_cannot_be_converted_is_refused_with_the_reason() {
    let refusal =
        |source: &Gguf, weights| converted(source, &to(weights)).err().unwrap().to_string();
    let sound = model("llama", 2);
    let with = |name: &str, how: fn(&mut [f32])| {
        let mut source = sound.clone();
        change(&mut source, name, how);
        source
    };
    // Its attention picks one row, on which the smallest error has a say, and its head is very sure.
    let mut touchy = with("blk.0.attn_norm.weight", |gains| gains.fill(1000.0));
    change(&mut touchy, "output_norm.weight", |gains| gains.fill(50.0));
    assert!(refusal(&touchy, Weights::W4).contains("converts badly to w4"));
    assert!(refusal(&touchy, Weights::W8).contains("converts badly to w8"));
    let broken = with("blk.1.ffn_up.weight", |all| all[7] = f32::NAN);
    assert!(refusal(&broken, Weights::W4).contains("`blk.1.gate_up` has a weight"));

    let mut mute = sound.clone();
    mute.metadata.retain(|key| !key.starts_with("tokenizer."));
    assert!(refusal(&mute, Weights::W8).contains("cannot be calibrated on text"));
    let small_heads = include_bytes!("../language/data/llama.gguf");
    let small_heads = Gguf::parse(small_heads.to_vec().into()).unwrap();
    assert!(refusal(&small_heads, Weights::W8).contains("heads of 8"));
    let (files, _) = converted(&sound, &Options::default()).unwrap();
    assert!(refusal(&files[2], Weights::W8).contains("converted already"));
    assert!(read_stage(&sound).unwrap_err().to_string().contains("not a converted model"));
}

#[test]
fn a_file_that_lacks_a_tensor_or_has_a_stray_one_is_refused() {
    let (files, _) = converted(&model("gemma3", 2), &to(Weights::W4)).unwrap();
    let read = |file: &Gguf| ordinary(file, Quantisation::F32).map(drop);
    for file in &files {
        read(file).unwrap();
        for (name, tensor) in &file.tensors {
            let mut other = file.clone();
            other.tensors.insert(format!("x.{name}"), tensor.clone());
            assert!(read(&other).unwrap_err().to_string().contains("stray tensor"));
            other.tensors.retain(|it, _| !it.ends_with(name));
            assert!(read(&other).unwrap_err().to_string().contains("it has no tensor"), "{name}");
        }
    }
}

#[test]
fn a_damaged_file_is_refused_or_computes() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let (mut files, _) = converted(&model("gemma3", 2), &to(Weights::W4)).unwrap();
    files.extend(converted(&model("llama", 2), &to(Weights::W8)).unwrap().0);
    files.iter_mut().for_each(|it| it.metadata.retain(|key| !key.starts_with("tokenizer.")));
    let sound: Vec<_> = files.iter().map(bytes_of).collect();
    let (mut refused, mut computed) = (0, 0);
    for _ in 0..3000 {
        let mut bytes = sound.choose(&mut rng).unwrap().clone();
        // Half of the damage falls on the header.
        let reach = if rng.random() { bytes.len().min(2500) } else { bytes.len() };
        for _ in 0..rng.random_range(1..4) {
            let any = rng.random();
            bytes[rng.random_range(..reach)] =
                *[0, 1, 0x7f, 0x80, 0xff, any].choose(&mut rng).unwrap();
        }
        let Ok(file) = Gguf::parse(bytes.into()) else { continue };
        let rows = Rows::encode(WIDTH, &[1.0; 2 * WIDTH]);
        let stage = read_stage(&file).map(|it| definition::run_stage(&it, &rows).decode());
        let head = read_head(&file).map(|it| definition::logits(&it, &rows));
        let embedding = read_embedding(&file).map(|it| it.decode());
        assert!(embedding.iter().flatten().all(|it| it.is_finite()));
        match stage.or(head) {
            Ok(values) => {
                assert!(values.iter().all(|it| it.is_finite()));
                computed += 1;
            }
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 200 && computed > 200, "{refused} refused, and {computed} computed");
}
