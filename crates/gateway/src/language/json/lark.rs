//! The definitions of a grammar, as text.

use std::collections::HashMap;

/// Its own names begin with `j` or `J`, and a digit follows.
#[derive(Default)]
pub struct Lark {
    text: String,
    rules: usize,
    /// Their names, by their bodies.
    terminals: HashMap<String, String>,
    /// The names of those that spell a character of some ranges, and a string that has a pattern. Many fields
    /// ask for the same, and each takes long to work out.
    pub(super) letters: HashMap<Vec<(char, char)>, String>,
    pub(super) patterns: HashMap<String, String>,
    /// What stands for the scalars of a type within some limits, which many fields of many tools share.
    pub(super) scalars: HashMap<String, Option<String>>,
}

impl Lark {
    pub fn into_text(self) -> String {
        self.text
    }

    pub(super) fn define(&mut self, name: &str, body: &str) {
        self.text.extend(["\n", name, ": ", body]);
    }

    pub(super) fn new_rule_name(&mut self) -> String {
        self.rules += 1;
        format!("j{}", self.rules)
    }

    /// The name of a new rule.
    pub(super) fn rule(&mut self, body: &str) -> String {
        let name = self.new_rule_name();
        self.define(&name, body);
        name
    }

    /// The name of the terminal with this `body`.
    pub(super) fn terminal(&mut self, body: String) -> String {
        if let Some(name) = self.terminals.get(&body) {
            return name.clone();
        }
        let name = format!("J{}", self.terminals.len());
        self.define(&name, &body);
        self.terminals.insert(body, name.clone());
        name
    }

    pub(super) fn regex(&mut self, regex: &str) -> String {
        self.terminal(format!("/{regex}/"))
    }

    /// The terminal for any one of `sequences` of terminals. Those that begin alike share their
    /// beginning, or each byte would cost the lexer as much as there are of them.
    pub(super) fn any_sequence(&mut self, mut sequences: Vec<Vec<String>>) -> String {
        sequences.sort();
        sequences.dedup();
        self.branches(&sequences, 0)
    }

    /// The same for what follows the first `depth` terminals of some `sorted` ones, which share those.
    fn branches(&mut self, sorted: &[Vec<String>], depth: usize) -> String {
        let mut branches = Vec::new();
        for alike in sorted.chunk_by(|one, other| one.get(depth) == other.get(depth)) {
            let (first, last) = (&alike[0], &alike[alike.len() - 1]);
            let shared = first.iter().zip(last).take_while(|(one, other)| one == other).count();
            let mut branch = first[depth..shared].to_vec();
            if alike.len() > 1 {
                branch.push(self.branches(alike, shared));
            }
            branches.push(if branch.is_empty() { r#""""#.into() } else { branch.join(" ") });
        }
        self.terminal(branches.join(" | "))
    }
}

/// The suffix that repeats something so many times. No answer is long enough to tell larger counts apart.
pub(super) fn times(least: u64, most: Option<u64>) -> String {
    const COUNT_MAX: u64 = 1 << 30;
    let most = most.filter(|it| *it < COUNT_MAX).map_or(String::new(), |it| it.to_string());
    format!("{{{},{most}}}", least.min(COUNT_MAX))
}
