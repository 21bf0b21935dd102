//! Canaries on a language model: their shapes and their words.

use std::{collections::HashSet, time::Duration};

use hearthmesh_dispatch::canary::{BUILT_IN_CORPUS, Injector, Prompts, Shape};
use hearthmesh_model::{
    language::tiny,
    text::{Message, Sampling, Text},
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::{Distribution, LogNormal};

/// Three kinds of user: varied chats, of which some hang up; a benchmark; and a classifier.
fn live(rng: &mut StdRng) -> Shape {
    let sampling = Sampling { temperature: 0.0, ..Sampling::default() };
    let plain = Shape {
        prompt: 512,
        answer: 128,
        hung_up: None,
        exact: false,
        streams: false,
        ignore_eos: true,
        sampling,
    };
    let size = |median: f64, rng: &mut StdRng| {
        (LogNormal::new(median.ln(), 1.0).unwrap().sample(rng) as u32).clamp(1, 3000)
    };
    match rng.random_range(0..10) {
        0 | 1 => plain,
        2 => Shape { prompt: size(900.0, rng), answer: 1, ..plain },
        _ => Shape {
            prompt: size(200.0, rng),
            answer: size(150.0, rng),
            hung_up: rng.random_bool(0.1).then_some(Duration::from_millis(5)),
            exact: true,
            ..plain
        },
    }
}

#[test]
fn canaries_are_shaped_like_live_sessions_and_are_twins_no_more_often() {
    type Clue = fn(&Shape, &[Shape]) -> bool;
    fn pair(shape: &Shape) -> (u32, u32) {
        (shape.prompt, shape.answer)
    }
    let clues: [(&str, Clue); 9] = [
        ("long prompt", |it, _| it.prompt > 600),
        ("long answer", |it, _| it.answer > 200),
        ("the benchmark", |it, _| pair(it) == (512, 128)),
        ("long prompt, one token", |it, _| it.prompt > 600 && it.answer == 1),
        ("hung up", |it, _| it.hung_up.is_some()),
        ("exact", |it, _| it.exact),
        ("both sizes seen", |it, past| past.iter().any(|old| pair(old) == pair(it))),
        ("prompt seen", |it, past| past.iter().any(|old| old.prompt == it.prompt)),
        ("answer just seen", |it, past| {
            past.iter().rev().take(50).any(|old| old.answer == it.answer)
        }),
    ];
    let (mut rng, mut gaps, mut compared) = (StdRng::seed_from_u64(0), [0; 9], 0);
    // Young gateways, which have the least to go on.
    for _ in 0..12 {
        let mut injector = Injector::new(rng.random(), 8192);
        let mut past = Vec::new();
        for index in 0..1500 {
            let real = live(&mut rng);
            if let Some(canary) = injector.upcoming().filter(|_| index > 50) {
                compared += 1;
                for (gap, (_, clue)) in gaps.iter_mut().zip(clues) {
                    *gap += i32::from(clue(&canary, &past)) - i32::from(clue(&real, &past));
                }
            }
            _ = injector.handle_arrival(index * 10_000, false, real.prompt);
            injector.handle_end(real);
            past.push(real);
        }
    }
    let aucs = gaps.map(|gap| 0.5 + f64::from(gap.abs()) / f64::from(compared) / 2.0);
    let aucs: Vec<_> = clues.iter().map(|it| it.0).zip(aucs).collect();
    println!("{aucs:.3?}");
    assert!(aucs.iter().all(|(_, auc)| *auc <= 0.52));
}

#[test]
fn prompts_have_the_length_asked_for_and_never_repeat_even_from_a_corpus_of_one_line() {
    let (text, mut rng) = (Text::new(&tiny().metadata).unwrap(), StdRng::seed_from_u64(0));
    let frame = text.chat(&[Message { role: "user", content: String::new() }]).unwrap();
    for corpus in [BUILT_IN_CORPUS, "Tell me a joke.", "{a}\n[a]\n{a}{a}|"] {
        let (prompts, mut sent) = (Prompts::new(corpus, &text).unwrap(), HashSet::new());
        let mut claimed = HashSet::new();
        for length in [1, 2, 3, 7, 60, 300] {
            for count in 0..600 {
                let claim = |tokens: &[u32]| claimed.insert(tokens.to_vec());
                let prompt = prompts.compose(&text, length, claim, &mut rng).unwrap();
                // There are only so many prompts of one token.
                let is_spent = length == 1 && count > 100;
                assert!(prompt.len() == length || (is_spent && prompt.len() == 2), "{prompt:?}");
                assert_eq!(
                    prompt[0] == frame[0] && prompt.ends_with(&frame[frame.len() - 8..]),
                    length >= 60
                );
                assert!(sent.insert(prompt));
            }
        }
    }
    assert!(Prompts::new("# nothing\n[more]\nx", &text).is_err());
}

#[test]
fn the_built_in_corpus_names_only_lists_that_it_has() {
    let named = BUILT_IN_CORPUS.split('{').skip(1).map(|it| it.split_once('}').unwrap().0);
    named.for_each(|name| assert!(BUILT_IN_CORPUS.contains(&format!("\n[{name}]\n")), "{name}"));
}
