//! A call that a model writes in its family's way, however it spells that, reaches its user whole.

use hearthmesh_text::{Allowed, CallReader, Part, Text, Tool};
use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use super::{
    TEXT, given,
    maker::{Maker, as_doubles},
    plan, published, with_template,
};
use crate::plan::Plan;

/// How each family writes its calls: what comes before them, each one, what parts two, and what ends them.
/// Any blanks may stand for a `~`. Those that make one call at a time have nothing that parts two.
const FAMILIES: [(&str, [&str; 4]); 7] = [
    ("qwen2_5", ["", TAGGED, "~", ""]),
    ("smollm2", ["", TAGGED, "\n", ""]),
    ("llama3_1", ["~", r#"{~TYPE"name"~:~"NAME"~,~"KEY"~: ARGUMENTS~}"#, "", ""]),
    ("mistral_nemo", ["[TOOL_CALLS]~[~", LISTED, "~,~", "~]"]),
    ("mistral_7b_v0_3", ["[TOOL_CALLS]~[~", LISTED, "~,~", "~]"]),
    ("mistral_medium_3_5", ["", "[TOOL_CALLS]NAME[ARGS]~ARGUMENTS", "~", ""]),
    ("gptoss", ["<|channel|>commentary to=functions.", "NAME json<|message|>ARGUMENTS", "", ""]),
];
const TAGGED: &str = r#"<tool_call>~{~"name"~:~"NAME"~,~"KEY"~:~ARGUMENTS~}~</tool_call>"#;
const LISTED: &str = r#"{~"name"~:~"NAME"~,~"KEY"~:~ARGUMENTS~MEMBER_ID}"#;
const NAMES: [&str; 5] = ["go", "go_on", "id", "parameters", "files.delete-2"];

/// A tool's name, and the text of its arguments.
type Call = (String, String);

impl Maker {
    /// A tool with this `name`, and arguments that fit it.
    fn tool(&mut self, name: &str) -> (Tool, Value) {
        loop {
            let (inner, is_strict) = (self.schema(1), self.rng.random());
            let arguments = json!({ "v": self.value(&inner) });
            let listing = json!({ "properties": { "v": inner } });
            let tool =
                Tool::new(name, &self.one_of(&[listing, json!({ "type": "object" })]), is_strict)
                    .unwrap();
            let validator = jsonschema::options().should_validate_formats(true).build(&tool.schema);
            let alone = Allowed { tools: vec![tool.clone()], ..Allowed::default() };
            if validator.unwrap().is_valid(&arguments) && plan_for(&TEXT, &alone).is_ok() {
                return (tool, arguments);
            }
        }
    }

    /// All that a model says to make these `calls`.
    fn say(&mut self, [before, each, between, after]: [&str; 4], calls: &[Call]) -> String {
        let mut write = |(name, _): &Call| {
            each.replace("KEY", self.one_of(&["arguments", "parameters"]))
                .replace("TYPE", self.one_of(&["", r#""type"~:~"function"~,~"#]))
                .replace("MEMBER_ID", self.one_of(&["", r#",~"id"~:~"Zx81kQ07p"~"#]))
                .replace("NAME", name)
        };
        let frame = format!("{before}{}{after}", calls.iter().map(&mut write).join(between));
        let spaced = frame.split('~').map(|it| [self.one_of(&["", "", " ", "\n", "\n  "]), it]);
        let spaced = String::from_iter(spaced.flatten().skip(1));
        spaced.split("ARGUMENTS").interleave(calls.iter().map(|it| &*it.1)).collect()
    }
}

fn plan_for(text: &Text, allowed: &Allowed) -> anyhow::Result<Plan<'static>> {
    plan(text, allowed, false)
}

/// Whether all that is `said` stays, and ends well.
fn follows(plan: &Plan, said: &str) -> bool {
    given(plan, said).is_ok()
}

/// The calls that a user gets of what is `said`, which has to have no words.
fn calls_in(text: &Text, allowed: &Allowed, said: &str) -> Vec<Call> {
    let (mut reader, mut calls) = (CallReader::new(text.calls(), allowed), Vec::new());
    let letters = said.chars().map(|it| (it.to_string(), false)).chain([(String::new(), true)]);
    for part in letters.flat_map(|(letter, is_last)| reader.push(&letter, is_last)) {
        match part {
            Part::Call(name) => calls.push((name, String::new())),
            Part::Argument(letter) => calls.last_mut().unwrap().1.push(letter),
            Part::Words(words) | Part::Thought(words) => assert_eq!(words, "", "in {said}"),
        }
    }
    calls
}

#[test]
fn each_familys_calls_pass_and_are_read_whole_in_any_spelling_forced_or_not() {
    for (family, frame) in FAMILIES {
        let text = published(family);
        for seed in 0..60 {
            let mut maker = Maker { rng: StdRng::seed_from_u64(seed) };
            let tools = NAMES.map(|it| maker.tool(it));
            let allowed = Allowed {
                tools: tools.iter().map(|it| it.0.clone()).collect(),
                must_call: maker.rng.random(),
                parallel: true,
                thinking: text.thinking(""),
                ..Allowed::default()
            };
            let count = if frame[2].is_empty() { 1 } else { maker.rng.random_range(1..4) };
            let calls = Vec::from_iter((0..count).map(|_| {
                let (tool, arguments) = maker.one_of(&tools);
                (tool.name, maker.spell(&arguments))
            }));
            let said = maker.say(frame, &calls);
            let plan = plan_for(&text, &allowed).unwrap();
            let case = format!("{family}, seed {seed}: {said}");
            let got = calls_in(&text, &allowed, &given(&plan, &said).expect(&case));
            // An integer may have been respelt.
            let read =
                |all: &[Call]| all.iter().map(|it| (it.0.clone(), as_doubles(&it.1))).collect_vec();
            assert_eq!(read(&got), read(&calls), "{case}");
            assert_eq!(calls_in(&text, &allowed, &said), calls, "{case}");
        }
    }
}

#[test]
fn a_name_that_is_not_on_offer_is_the_models_own_to_write_unless_the_request_forces_its_pick() {
    let others = [
        "g",
        "go_",
        "go_once",
        "gone",
        "files.delete-3",
        "files.",
        "7",
        "a:b/c",
        "löschen",
        "go on",
        "go ",
        "mail_ann@y.org",
        "go@2",
        "@fs/go",
        "c++#1",
        "stay(now), or go}",
    ];
    for ((family, frame), (seed, other)) in
        FAMILIES.into_iter().cartesian_product((0..).zip(others))
    {
        if other.contains(' ') && !frame[1].contains("\"NAME\"") {
            continue;
        }
        let (text, mut maker) = (published(family), Maker { rng: StdRng::seed_from_u64(seed) });
        let tools = NAMES.map(|it| Tool::new(it, &Value::Null, false).unwrap()).to_vec();
        let mut calls = vec![(other.to_owned(), r#"{"path": "/a"}"#.to_owned())];
        if !frame[2].is_empty() {
            calls.insert(maker.rng.random_range(0..2), ("go".into(), "{}".into()));
        }
        let (said, thinking) = (maker.say(frame, &calls), text.thinking(""));
        let free = Allowed { tools, parallel: true, thinking, ..Allowed::default() };
        let forced = Allowed { must_call: true, ..free.clone() };
        let picked = Allowed { are_picked: true, ..forced.clone() };
        let [may, must, must_these] =
            [&free, &forced, &picked].map(|it| plan_for(&text, it).unwrap());
        assert!(follows(&may, &said), "{family}: {said}");
        let names_it = |plan| given(plan, &said).unwrap_err().map(|it| it.why.contains(other));
        assert_eq!(names_it(&must), Some(true), "{family}: {said}");
        assert_eq!(names_it(&must_these), (calls[0].0 == "go").then_some(true), "{family}: {said}");
        // A user who relies on the names gets nothing from there on, however the answer ends.
        let before = calls.iter().take_while(|it| it.0 == "go").cloned().collect_vec();
        assert_eq!(calls_in(&text, &forced, &said), before, "{family}: {said}");
        let mut reader = CallReader::new(text.calls(), &forced);
        reader.push(&said, false);
        assert_eq!(reader.barred(), Some(other), "{family}: {said}");
        // With no mark, only a name on offer tells a call from an answer in JSON.
        if !text.calls().is_bare() {
            assert_eq!(calls_in(&text, &free, &said), calls, "{family}: {said}");
        }
    }
}

#[test]
fn punctuation_after_a_name_that_is_on_offer_makes_no_other_name() {
    let (text, tools) = (published("qwen2_5"), vec![Tool::new("go", &Value::Null, false).unwrap()]);
    let plan = plan_for(&text, &Allowed { tools, ..Allowed::default() }).unwrap();
    let said = |name| format!(r#"<tool_call>{{"name": "{name}", "arguments": {{}}}}</tool_call>"#);
    assert!(follows(&plan, &said("go")) && follows(&plan, &said("stay()")));
    for name in ["go()", "go, ", "go', ", "go}"] {
        assert!(!follows(&plan, &said(name)), "{name}");
    }
}

#[test]
fn an_id_between_a_name_and_its_arguments_may_be_any_or_none() {
    let text = with_template(
        "{{ tools | tojson }}{% for m in messages %}({{ m.content }}{% for c in m.tool_calls or [] %}\
         [TOOL_CALLS]{{ c.function.name }}[CALL_ID]{{ c.id }}[ARGS]{{ c.function.arguments | tojson }}\
         {% endfor %}){% endfor %}",
    );
    let tools = vec![Tool::new("go", &Value::Null, true).unwrap()];
    let allowed = Allowed { tools, parallel: true, ..Allowed::default() };
    let said = "[TOOL_CALLS]go[ARGS]{}[TOOL_CALLS]go[CALL_ID]Zx81kQ07p[ARGS]{}";
    assert!(follows(&plan_for(&text, &allowed).unwrap(), said));
    assert_eq!(calls_in(&text, &allowed, said), vec![("go".into(), "{}".into()); 2]);
}

#[test]
fn the_most_tools_that_a_request_may_have_are_within_the_parsers_limits_in_each_family() {
    for (family, frame) in FAMILIES {
        let (text, mut maker) = (published(family), Maker { rng: StdRng::seed_from_u64(0) });
        let name = |at: u64| format!("{:x}_{}", at * 2_654_435_761, "long".repeat(12));
        let tools = (0..128).map(|at| Tool::new(&name(at), &Value::Null, false).unwrap()).collect();
        let allowed = Allowed { tools, thinking: text.thinking(""), ..Allowed::default() };
        let said = maker.say(frame, &[(name(127), "{}".into())]);
        assert!(follows(&plan_for(&text, &allowed).unwrap(), &said), "{family}");
    }
}
