//! Tokenizers, templates, the sampler and the decoder. `scripts/compare-text` does the long comparison.

mod histories;
mod keys;
mod marks;
mod sampler;
mod thinking;

use std::{collections::BTreeMap, path::Path, process::Command};

use hearthmesh_model::language::{Gguf, Metadata, tiny};
use hearthmesh_text::{
    Allowed, CallReader, Decoder, Message, Part, Template, Text, TextError, Tool,
};
use serde_json::json;

fn with_template(source: &str) -> Text {
    let mut metadata = tiny().metadata;
    metadata.set_text("tokenizer.chat_template", source);
    Text::new(&metadata).unwrap()
}

fn fetch(name: &str) -> String {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/fetch-models");
    let fetched = Command::new(script).arg(name).output().unwrap();
    assert!(fetched.status.success(), "{}", String::from_utf8_lossy(&fetched.stderr));
    String::from_utf8(fetched.stdout).unwrap().trim().into()
}

fn metadata_of(name: &str) -> Metadata {
    Gguf::open(fetch(name).as_ref()).unwrap().metadata
}

fn real(name: &str) -> Text {
    Text::new(&metadata_of(name)).unwrap()
}

fn hello() -> [Message; 1] {
    [Message { role: "user", content: "Hello".into() }]
}

fn spell(text: &Text, tokens: &[u32]) -> String {
    String::from_utf8(tokens.iter().flat_map(|it| text.spelling(*it)).copied().collect()).unwrap()
}

#[test]
fn the_real_models_have_the_ids_that_llama_cpp_gives_them() {
    let recorded: BTreeMap<String, Vec<(String, Vec<u32>)>> =
        serde_json::from_str(include_str!("llama-cpp-ids.json")).unwrap();
    let smol = "<|im_start|>system\nYou are a helpful AI assistant named SmolLM, trained by Hugging \
        Face<|im_end|>\n<|im_start|>user\nHello<|im_end|>\n<|im_start|>assistant\n";
    for (name, start, chat, end) in
        [("smol", "", smol, 2), ("gemma", "<bos>", "<bos>User: Hello\n\nAssistant:", 106)]
    {
        let text = real(name);
        for (prompt, ids) in &recorded[name] {
            assert_eq!(text.prompt(prompt).as_ref(), Ok(ids), "{name}: {prompt}");
            assert_eq!(spell(&text, ids), format!("{start}{prompt}"));
            assert_eq!(
                text.prompt(&format!("{start}{prompt}")).as_ref(),
                Ok(ids),
                "one start token"
            );
        }
        assert_eq!(spell(&text, &text.chat(&hello()).unwrap()), chat);
        assert!(text.ends().contains(&end) && text.shown(end).is_empty());
    }
}

#[test]
fn a_tokenizer_that_is_unknown_or_damaged_is_refused_with_the_reason() {
    for (key, value, reason) in [
        ("tokenizer.ggml.pre", "falcon", "`falcon`"),
        ("tokenizer.ggml.model", "bert", "`bert`"),
        ("tokenizer.ggml.merges", "", "merges"),
        ("tokenizer.ggml.token_type", "", "token_type"),
        ("tokenizer.chat_template", "{% if %}", "template"),
        ("tokenizer.ggml.add_bos_token", "yes", "add_bos_token"),
        ("tokenizer.ggml.eos_token_id", "2", "eos_token_id"),
        ("tokenizer.ggml.add_eos_token", "yes", "add_eos_token"),
        ("tokenizer.ggml.suppress_tokens", "", "suppress_tokens"),
    ] {
        let mut metadata = tiny().metadata;
        metadata.set_text(key, value);
        let refusal = Text::new(&metadata).err().expect(key).to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}

#[test]
fn a_chat_has_one_start_token_if_the_file_wants_one() {
    for template in ["{{ messages[0].content }}", "{{ bos_token }}{{ messages[0].content }}"] {
        let mut metadata = tiny().metadata;
        metadata.set_flag("tokenizer.ggml.add_bos_token", true);
        metadata.set_text("tokenizer.chat_template", template);
        let text = Text::new(&metadata).unwrap();
        assert_eq!(spell(&text, &text.chat(&hello()).unwrap()), "<|im_start|>Hello");
    }
}

#[test]
fn the_real_models_have_all_their_ends_and_no_tag_of_html_is_one() {
    let smol = "<|im_end|><|endoftext|><reponame>";
    for (name, due) in [("gemma", "<eos><end_of_turn>"), ("smol", smol)] {
        let text = real(name);
        assert_eq!(spell(&text, text.ends()), due);
    }
}

#[test]
fn an_end_is_known_by_its_spelling_or_by_any_key_that_names_it() {
    let (normal, control, added) = (1, 3, 4);
    for (spelling, kind, key, is_end) in [
        ("<eos>", control, "mask", true),
        ("</s>", control, "mask", true),
        ("<end_of_turn>", normal, "mask", true),
        ("<|over|>", control, "eom", true),
        ("<|over|>", control, "mask", false),
        ("</s>", added, "mask", false),
    ] {
        let mut metadata = tiny().metadata;
        let mut tokens = metadata.texts("tokenizer.ggml.tokens").unwrap();
        let mut kinds = vec![normal; tokens.len()];
        (tokens[0], kinds[0]) = (spelling.into(), kind);
        metadata.set_texts("tokenizer.ggml.tokens", &tokens);
        metadata.set_integers("tokenizer.ggml.token_type", &kinds);
        metadata.set_integer(&format!("tokenizer.ggml.{key}_token_id"), 0);
        let text = Text::new(&metadata).unwrap();
        assert_eq!(text.ends().contains(&0), is_end, "{spelling}");
        assert_eq!(text.encode(spelling).unwrap(), [0]);
    }
}

#[test]
fn an_accent_is_composed_with_a_letter_and_never_with_a_control_token() {
    let mut metadata = tiny().metadata;
    metadata.set_text("tokenizer.ggml.pre", "qwen2");
    let text = Text::new(&metadata).unwrap();
    let apart =
        ["the caf\u{e9}", "<|im_end|>", "\u{338} \u{226f}"].map(|it| text.encode(it).unwrap());
    assert_eq!(text.encode("the cafe\u{301}<|im_end|>\u{338} >\u{338}").unwrap(), apart.concat());
}

#[test]
fn a_stop_string_ends_words_and_no_call_however_the_text_is_cut() {
    let stops = ["\n", "<t", "!<"].map(String::from);
    let call = "<tool_call>\n{\"name\": \"go\", \"arguments\": {}}\n</tool_call>";
    let allowed =
        Allowed { tools: vec![Tool::new("go", &json!({}), true).unwrap()], ..Allowed::default() };
    let text = Text::new(&tiny().metadata).unwrap();
    for (said, cut_to) in [
        (format!("é<!{call}\n{call}"), None),
        (format!("a\n{call}"), Some("a")),
        ("a<tool_call>\nb".into(), Some("a")),
        ("a!<tool".into(), Some("a")),
    ] {
        for size in 1..=said.len() {
            let (mut decoder, mut shown) = (text.calls().decoder(&allowed), String::new());
            let mut add = |(more, stopped): (String, bool)| {
                shown += &more;
                stopped
            };
            let stopped = said.as_bytes().chunks(size).any(|it| add(decoder.push(it, &stops)))
                || add(decoder.finish(&stops));
            assert_eq!((&*shown, stopped), (cut_to.unwrap_or(&said), cut_to.is_some()));
        }
    }
}

#[test]
fn a_template_has_pythons_methods_may_refuse_and_cannot_run_away() {
    let render = |source| Template::new(source, "<s>", "</s>")?.render(&hello());
    let trimmed = "{% for m in messages %}\n  {% if m.content.startswith('He') %}\n{{ bos_token + m['content'].upper() }}{% endif %}{% endfor %}";
    assert_eq!(render(trimmed).unwrap(), "<s>HELLO");
    assert_eq!(render("{{ raise_exception('no') }}"), Err(TextError::Refused("no".into())));
    for endless in [
        "{% for a in range(99999) %}{% for b in range(99999) %}{% endfor %}{% endfor %}",
        "{% set n = namespace(s='x') %}{% for a in range(40) %}{% set n.s = n.s + n.s %}{% endfor %}",
        "{{ messages | tojson(indent=44444444444444) }}",
        "{{ messages | tojson(44444444444444) }}",
        "{% macro f() %}{{ f() }}{% endmacro %}{{ f() }}",
        "{% set n=namespace(s=1) %}{% set n.s=n %}{{n}}",
        "{% set o=namespace() %}{% set make=namespace %}{% set n=make() %}{% set n.s=n %}{{ n }}",
        "{% set make=namespace %}{% set n=make() %}{% set n.s=[n] %}{{ n == n.s[0] }}",
        "{% set n=namespace(s=namespace()) %}{% set m=n.s %}{% set m.s=m %}{{ m | tojson }}",
        "{% set n=namespace() %}{% set n.s=n.items() %}{{ n.s }}",
        "{% set n=namespace(s=1) %}{% for a in range(99999) %}{% set n.s=[[[[[[[[[[n.s]]]]]]]]]] %}{% endfor %}",
        "{% set n=namespace(s=1) %}{% for a in range(30000) %}{% set n.s=[[[[[[[[[[[[[[[[[[[[n.s]]]]]]]]]]]]]]]]]]]] %}{% endfor %}\
         {{ n.s }}{{ n.s == [n.s] }}{{ n.s | tojson }}{{ raise_exception('so deep') }}",
    ] {
        assert!(render(endless).is_err(), "{endless}");
    }
}

#[test]
fn a_template_may_mark_generations_loop_over_no_tools_and_write_plain_json() {
    let source = r#"{% for tool in tools %}{% endfor %}{%- generation -%}
        {{ {'b': "<'\\u003c", 'a': 1} | tojson(ensure_ascii=false) }}{% endgeneration %}"#;
    let text = Template::new(source, "", "").unwrap().render(&hello()).unwrap();
    assert_eq!(text, r#"{"b": "<'\\u003c", "a": 1}"#);
}

#[test]
fn a_template_that_python_would_read_otherwise_is_refused() {
    for source in [r"{{ '\/' }}", r"{{ '\a' }}", r"{{ '\\\v' }}", "{{ 1 -}}\x1c"] {
        assert!(Template::new(source, "", "").is_err(), "{source}");
    }
    assert_eq!(Template::new(r"\a{{ '\\a' }}", "", "").unwrap().render(&[]).unwrap(), r"\a\a");
}

/// What `source` makes of `a = 'Given'` and `l = [3, 1, 2]`.
fn rendered(source: &str) -> Result<String, TextError> {
    let given = json!({ "a": "Given", "l": [3, 1, 2] });
    Template::new(source, "<s>", "</s>")?.render_with(given.as_object().unwrap())
}

#[test]
fn a_template_has_jinjas_scopes_and_attributes() {
    let cases = [
        ("{% set a = 'new' %}{% macro m() %}{{ a[1:] }}{% endmacro %}{{ m() }}", "ew"),
        ("{% generation %}{% set a = 1 %}{% endgeneration %}{{ a }}", "Given"),
        ("{% set b -%} {% set a = 1 %}{{ a }} {%- endset %}{{ a }}{{ b }}", "Given1"),
        ("{{ '{% generation %}' }}", "{% generation %}"),
        ("{% for i in l %}{{ b }}{% endfor %}{% set b = 1 %}{{ b }}", "1"),
        (
            "{% for i in ['ab'] recursive %}{{ loop.last }}{{ loop(i) if i[1:] }}{% endfor %}",
            "TrueFalseTrue",
        ),
        ("{% set key = 'items' %}{{ {}[key] is defined }}{{ {'pop': 1}.pop }}", "True"),
        ("{{ l | join(none) }}{{ debug is defined }}", "3None1None2False"),
        ("{% raw %}\n{{ a }}{% endraw %}{{ '{% raw %}' }}", "\n{{ a }}{% raw %}"),
        (
            "{{ '%s-%d' % (a, 1) }}{{ '%s' % l }}{{ l[0] % -2 }}{{ -l[0] % 2 }}",
            "Given-1[3, 1, 2]-11",
        ),
        ("{% set n = namespace(k=1) %}{% for n in l %}{{ n }}{% endfor %}{{ n.k }}", "3121"),
        ("{{ dict({'a': 1}, **{a: 2}) }}", "{'a': 1, 'Given': 2}"),
    ];
    let wrong = cases.iter().filter(|it| rendered(it.0).as_deref() != Ok(it.1));
    assert_eq!(wrong.map(|it| it.0).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn what_is_not_known_to_agree_with_jinja_is_refused_by_name() {
    let cases = [
        ("{% for i in l %}{{ a }}{% endfor %}{% set a = 1 %}", "the given `a`"),
        ("{% for i in l %}{{ bos_token }}{% endfor %}{% set bos_token = 1 %}", "`bos_token`"),
        ("{% with b = 1, c = b %}{{ c }}{% endwith %}", "`with`"),
        ("{% macro m(b, c=b) %}{{ c }}{% endmacro %}{{ m(1) }}", "a default in `m`"),
        ("{% macro m() %}{{ varargs }}{% endmacro %}{{ m() }}", "`varargs`"),
        ("{% macro m() %}{% endmacro %}{{ m is mapping }}", "the macro `m`"),
        ("{% for i in l %}{% continue %}{% else %}E{% endfor %}", "`else`"),
        ("{% for i in l %}{{ loop is mapping }}{% endfor %}", "`loop`"),
        ("{% for i in l %}{% set b %}{% break %}{% endset %}{% endfor %}{{ a }}", "`break`"),
        (
            "{% set n = namespace(k=1) %}{% for i in l if n.k %}{% set n.k = 0 %}{{ i }}{% endfor %}",
            "`k`",
        ),
        ("{% set g = l | select %}{% set h = g | select %}{{ g | list }}", "generator again"),
        ("{% set g = l | select %}{% set h = g | select %}{{ 1 is in g }}", "generator again"),
        ("{{ [a] | map(attribute='title') | select | list | length }}", "`title`"),
        ("{{ (2.5).real }}", "`real`"),
        ("{{ l[:1] < [4] }}", "order of a slice"),
        ("{{ 9007199254740993 / 3 }}", "quotient"),
        ("{% raw %} {% endraw %}", "`raw`"),
        ("{% set n = namespace() %}{{ n is mapping }}", "a namespace as a value"),
        ("{{ [strftime_now][0](*['%Y']) }}", "a call of something other"),
        (r"{{ '\é' }}", "escape"),
        (r"{{ '\ud83e\udd99' }}", "escape"),
        ("{{ 'center' is filter }}", "`filter`"),
        ("{{ strftime_now('%Z') }}", "`%Z`"),
    ];
    let is_refused = |source, why| rendered(source).is_err_and(|it| it.to_string().contains(why));
    let wrong = cases.iter().filter(|it| !is_refused(it.0, it.1));
    assert_eq!(wrong.map(|it| it.0).collect::<Vec<_>>(), [""; 0]);
}

/// Bug 940.
#[test]
fn a_list_of_macros_that_is_never_filled_is_no_reason_to_refuse() {
    let source = "{% macro m(x) %}{{ x }}{% endmacro %}{% set all = [m] if documents else [] %}\
                  {% for i in range(all | length) %}{{ all[i](*[1]) }}{% endfor %}{{ m(2) }}";
    assert_eq!(rendered(source).unwrap(), "2");
}

#[test]
fn what_only_we_refuse_is_not_tried_again_with_an_empty_list_of_tools() {
    for odd in ["a | center", "a | pprint", "a.zfill(9)", "range(2)[1:]", "'%5s' % tools"] {
        let source =
            format!("{{% if tools is none %}}{{{{ {odd} }}}}{{% else %}}Tools{{% endif %}}");
        assert!(rendered(&source).is_err(), "{odd}");
    }
}

#[test]
fn calls_are_written_as_the_template_does_or_else_plainly() {
    let template = |calls: &str| {
        "{{ tools | tojson }}{{ mood }}{% for m in messages %}({{ m.role }}: {{ m.content }}{% if m.tool_calls %}\
         CALLS{% endif %}){% endfor %}".replace("CALLS", calls)
    };
    let listed = "<|im_start|>{{ m.tool_calls | map(attribute='function') | list | tojson }}";
    let bare = "{{ m.tool_calls[0].function | tojson }}";
    let not_json = "{% for key in m.tool_calls[0].function.arguments %}<{{ key }}>{% endfor %}";
    let call = json!({ "function": { "name": "go", "arguments": { "to": 1 } } });
    for (calls, written) in [
        (listed, r#"<|im_start|>[{"name": "go", "arguments": {"to": 1}}]"#),
        (bare, r#"{"name": "go", "arguments": {"to": 1}}"#),
        (not_json, "<tool_call>\n{\"name\": \"go\", \"arguments\": {\"to\":1}}\n</tool_call>"),
    ] {
        let mut metadata = tiny().metadata;
        metadata.set_text("tokenizer.chat_template", &template(calls));
        let text = Text::new(&metadata).unwrap();
        assert_eq!(
            (text.calls().is_native, text.calls().is_bare()),
            (calls != not_json, calls == bare)
        );
        assert_eq!(text.shown(1).is_empty(), calls != listed, "a control token that marks calls");

        let messages = vec![
            json!({ "role": "user", "content": "Hi" }),
            json!({ "role": "assistant", "content": "", "tool_calls": [call] }),
            json!({ "role": "tool", "content": "gone" }),
        ];
        let tools = vec![json!({ "function": { "name": "go", "description": "Leaves." } })];
        let variables = [("mood".to_owned(), json!("glad"))].into_iter().collect();
        let prompt = text.conversation(messages, tools, variables, 0).unwrap();
        assert!(
            ["Leaves.", "glad", written, "gone"].iter().all(|it| prompt.contains(it)),
            "{prompt}"
        );

        let allowed = Allowed {
            tools: vec![Tool::new("go", &json!({}), true).unwrap()],
            ..Allowed::default()
        };
        let parts = CallReader::new(text.calls(), &allowed).push(written, true);
        assert_eq!(parts[..2], [Part::Call("go".into()), Part::Argument('{')]);
        assert_eq!(parts[parts.len() - 2..], [Part::Argument('1'), Part::Argument('}')]);
    }
}

#[test]
fn a_text_is_clipped_only_if_it_is_far_too_long() {
    let text = Text::new(&tiny().metadata).unwrap();
    let (long, dense) = ("é ".repeat(1 << 20), "<|endoftext|>".repeat(100));
    assert!(
        text.clip(&long, 100).len() < 1000
            && text.encode(text.clip(&long, 100)).unwrap().len() > 100
    );
    assert_eq!(text.clip(&dense, 100), dense);
}

#[test]
fn text_is_the_same_however_its_bytes_are_cut_and_never_holds_part_of_a_stop() {
    let stops = ["🦙!".to_owned(), "aab".to_owned()];
    for (bytes, wanted, stopped) in [
        ("né🦙?aa".as_bytes(), "né🦙?aa", false),
        ("é🦙🦙!x".as_bytes(), "é🦙", true),
        ("aaab🦙!".as_bytes(), "a", true),
        (b"x\xf0\x9fy\xffz\xe2\x82", "x\u{fffd}y\u{fffd}z", false),
    ] {
        for cuts in 0..1_u32 << bytes.len() {
            let (mut decoder, mut shown, mut start) = (Decoder::default(), String::new(), 0);
            let ends = (1..=bytes.len()).filter(|end| *end == bytes.len() || cuts >> end & 1 == 1);
            let mut pushes = ends.map(|end| {
                let (text, stopped) =
                    decoder.push(&bytes[std::mem::replace(&mut start, end)..end], &stops);
                shown += &text;
                stopped
            });
            assert_eq!(pushes.any(|stopped| stopped), stopped);
            assert_eq!(shown + &decoder.finish(&stops).0, wanted);
        }
    }
}
