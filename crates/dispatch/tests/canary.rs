//! Which sessions are canaries, and their words. Whether volunteers can spot them is the red team's question.

use std::collections::HashSet;

use hearthmesh_dispatch::canary::{BUILT_IN_CORPUS, Coin, Prompts, SHARE};
use hearthmesh_model::language::tiny;
use hearthmesh_text::{Message, Text};
use rand::{SeedableRng, rngs::StdRng};

#[test]
fn the_coin_picks_its_share_whatever_came_before_and_a_later_turn_is_what_its_first_was() {
    let mut coin = Coin::new([7; 32], SHARE);
    let tosses = Vec::from_iter((0..1_000_000).map(|_| coin.toss(None)));
    let count = |run: usize| tosses.windows(run).filter(|it| it.iter().all(|it| *it)).count();
    assert!((19_400..20_600).contains(&count(1)) && (320..480).contains(&count(2)));
    assert!([true, false].repeat(1_000).into_iter().all(|first| coin.toss(Some(first)) == first));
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
