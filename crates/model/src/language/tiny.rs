//! A Llama with random weights, small enough for tests and for pools of thousands.
//!
//! Invariant: it is the same file on every machine.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::gguf::{Gguf, Metadata, Quantisation, Stored};

const LAYERS: usize = 16;
const WIDTH: usize = 128;
const HIDDEN: usize = 128;
const HEADS: usize = 2;
const HEAD_SIZE: usize = WIDTH / HEADS;
const CONTEXT_LENGTH: usize = 4096;

const SPECIAL: [&str; 3] = ["<|endoftext|>", "<|im_start|>", "<|im_end|>"];
/// Byte-level BPE spells a space `Ġ`.
const MERGES: &str = "Ġ t,Ġ a,h e,i n,r e,o n,Ġt he,e r,Ġ s,a t,Ġ w,Ġ o,e n,Ġ c,i t,i s,a n,o r,e s,\
    Ġ b,e d,Ġ f,in g,Ġ p,o u,Ġa n,a l,a r,Ġt o,Ġ m,Ġo f,Ġ in,Ġ d,Ġ h,Ġan d,i c,a s,l e,Ġt h,i on,\
    o m,l l,en t,Ġ n,Ġ l,s t,Ġ re,v e,Ġ e,r o,l y,Ġb e,Ġ g,Ġ T,c t,Ġ S,i d,o t,Ġ I,u t,e t";
const TEMPLATE: &str = "{% for message in messages %}\
    {{ '<|im_start|>' + message['role'] + '\\n' + message['content'] + '<|im_end|>\\n' }}\
    {% endfor %}{% if add_generation_prompt %}{{ '<|im_start|>assistant\\n' }}{% endif %}";

/// The whole model, as one file.
pub fn tiny() -> Gguf {
    let mut file = Gguf::default();
    let metadata = &mut file.metadata;
    let vocabulary = add_tokenizer(metadata);
    metadata.set_text("general.architecture", "llama");
    metadata.set_text("general.name", "tiny");
    metadata.set_integer("general.file_type", 7);
    metadata.set_number("llama.attention.layer_norm_rms_epsilon", 1e-5);
    metadata.set_number("llama.rope.freq_base", 1e4);
    let sizes = [
        ("block_count", LAYERS),
        ("context_length", CONTEXT_LENGTH),
        ("embedding_length", WIDTH),
        ("feed_forward_length", HIDDEN),
        ("attention.head_count", HEADS),
        ("attention.head_count_kv", 1),
        ("rope.dimension_count", HEAD_SIZE),
        ("vocab_size", vocabulary),
    ];
    sizes.into_iter().for_each(|(key, size)| metadata.set_integer(&format!("llama.{key}"), size));

    let mut rng = ChaCha8Rng::seed_from_u64(1);
    // A matrix multiplies the size of a row's values by about `gain`.
    let mut add = |name: &str, rows: usize, width: usize, gain: f32| {
        let (mean, deviation) =
            if rows == 1 { (1.0, 0.1) } else { (0.0, gain / (width as f32).sqrt()) };
        // The sum of three uniform numbers is nearly normal, and has the same bits everywhere.
        let mut draw = || (0..3).map(|_| rng.random::<f32>() * 2.0 - 1.0).sum::<f32>();
        let values: Vec<f32> = (0..rows * width).map(|_| mean + deviation * draw()).collect();
        let stored = if rows == 1 { Quantisation::F32 } else { Quantisation::Q8_0 };
        file.tensors.insert(format!("{name}.weight"), Stored::quantise(&values, width, stored));
    };
    add("token_embd", vocabulary, WIDTH, 12.0);
    add("output_norm", 1, WIDTH, 1.0);
    add("output", vocabulary, WIDTH, 2.5);
    for layer in 0..LAYERS {
        for (name, rows, width, gain) in [
            ("attn_norm", 1, WIDTH, 1.0),
            ("attn_q", WIDTH, WIDTH, 1.3),
            ("attn_k", HEAD_SIZE, WIDTH, 1.3),
            ("attn_v", HEAD_SIZE, WIDTH, 1.0),
            ("attn_output", WIDTH, WIDTH, 1.0),
            ("ffn_norm", 1, WIDTH, 1.0),
            ("ffn_gate", HIDDEN, WIDTH, 1.0),
            ("ffn_up", HIDDEN, WIDTH, 1.0),
            ("ffn_down", WIDTH, HIDDEN, 2.0),
        ] {
            add(&format!("blk.{layer}.{name}"), rows, width, gain);
        }
    }
    file
}

/// Gives the number of tokens.
fn add_tokenizer(metadata: &mut Metadata) -> usize {
    // A byte that does not print is spelled by one of the 68 characters from U+0100.
    let bytes = ('!'..='~').chain('¡'..='¬').chain('®'..='\u{143}').map(String::from);
    let merges: Vec<String> = MERGES.split(',').map(String::from).collect();
    let merged = merges.iter().map(|pair| pair.replace(' ', ""));
    let tokens: Vec<String> =
        SPECIAL.map(String::from).into_iter().chain(bytes).chain(merged).collect();
    let (control, normal) = (3, 1);
    let mut types = vec![control; SPECIAL.len()];
    types.resize(tokens.len(), normal);
    metadata.set_text("tokenizer.ggml.model", "gpt2");
    metadata.set_text("tokenizer.ggml.pre", "smollm");
    metadata.set_texts("tokenizer.ggml.tokens", &tokens);
    metadata.set_integers("tokenizer.ggml.token_type", &types);
    metadata.set_texts("tokenizer.ggml.merges", &merges);
    metadata.set_integer("tokenizer.ggml.unknown_token_id", 0);
    metadata.set_integer("tokenizer.ggml.bos_token_id", 1);
    metadata.set_integer("tokenizer.ggml.eos_token_id", 2);
    metadata.set_flag("tokenizer.ggml.add_bos_token", false);
    metadata.set_flag("tokenizer.ggml.add_space_prefix", false);
    metadata.set_text("tokenizer.chat_template", TEMPLATE);
    tokens.len()
}
