use hearthmesh_dialects::{Piece, Settings};
use hearthmesh_model::language::tiny;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;
use crate::{
    generator::Generator,
    language::{Completion, Completions, Guessing},
};

const SEEDS: u64 = 24;
/// So long that drafts pay, and are waited for, on the slowest machine.
const FAR: Duration = Duration::from_secs(3600);

/// The tiny model with one layer's output made by another's weights, so that it often picks otherwise.
fn rough() -> Model {
    let (mut file, folder) = (tiny(), tempfile::tempdir().unwrap());
    let other = file.tensors["blk.0.ffn_down.weight"].clone();
    file.tensors.insert("blk.8.ffn_down.weight".into(), other);
    let path = folder.path().join("rough.gguf");
    file.write(&mut std::fs::File::create(&path).unwrap()).unwrap();
    draft_model::open(&path).unwrap()
}

fn gateway(model: &Model, draft: Option<&Model>) -> Arc<Completions> {
    let shared = Completions::open(model, 4096, "Hello").unwrap().unwrap();
    let drafter = draft.map(|it| Drafter::load(it.clone(), shared.model.clone()).unwrap());
    if let Some(guessing) = Guessing::new(None, drafter) {
        shared.guessing.get_or_init(|| guessing);
    }
    shared
}

fn any_settings(seed: u64) -> Settings {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut one_of = |values: &[f32]| *values.choose(rng).unwrap();
    let sampling = Sampling {
        temperature: one_of(&[0.0, 0.7, 1.0, 2.0]),
        top_p: one_of(&[1.0, 0.9]),
        frequency_penalty: one_of(&[0.0, 0.5]),
        repetition_penalty: one_of(&[1.0, 1.2]),
        seed,
        logprobs: Some(5),
        ..Sampling::default()
    };
    Settings {
        prompt: (0..rng.random_range(1..100)).map(|_| rng.random_range(40..120)).collect(),
        sampling,
        max_tokens: rng.random_range(1..80),
        biases: vec![(70, rng.random_range(0.0..3.0))],
        ..Settings::default()
    }
}

#[derive(Debug, Default, PartialEq)]
struct Tally {
    right: usize,
    wrong: usize,
    /// Of both, those that followed a step.
    further: usize,
}

/// Makes the answer that `seed` asks for, as a session does on links that take so long, and counts its drafts.
async fn answer(
    shared: &Arc<Completions>,
    (seed, on_links): (u64, Duration),
    following: Option<Duration>,
    tally: &mut Tally,
) -> Vec<Piece> {
    let settings = any_settings(seed);
    let (prompt, model) = (settings.prompt.clone(), &shared.model.model);
    let (mut generator, mut reader) = Completion::new(shared.clone(), settings);
    let mut stages = [0, 1].map(|at| model.exact(at).unwrap().begin());
    let mut compute = |position, input: &Tensor| {
        stages.iter_mut().for_each(|it| it.truncate(position));
        stages.iter_mut().fold(input.clone(), |rows, stage| stage.step(&rows))
    };
    let row = |rows: &Tensor, at| Tensor::join(std::slice::from_ref(rows), at..at + 1).unwrap();
    generator.begin(&prompt);
    let (mut output, mut guessed) = (compute(0, &shared.model.embed(&prompt)), VecDeque::new());
    while let Some(next) = generator.pick(output).await {
        let trip = Trip { time: FAR, on_links, following, ..Trip::default() };
        if guessed.front().is_some_and(|(input, _)| *input == next) {
            tally.right += 1;
        } else {
            tally.wrong += guessed.len();
            let guesses = generator.guess(trip).await;
            let rows = 1 + guesses.as_ref().map_or(0, Tensor::rows);
            let parts = Vec::from_iter([next].into_iter().chain(guesses));
            let input = Tensor::join(&parts, 0..rows).unwrap();
            let outputs = compute(prompt.len() + generator.picked() - 1, &input);
            guessed = (0..rows).map(|at| (row(&input, at), row(&outputs, at))).collect();
        }
        let sent = guessed.len() - 1;
        if let Some(further) = following.and_then(|_| generator.guess_further(trip, sent))
            && let Some(input) = generator.take_further(further.await)
        {
            let outputs = compute(prompt.len() + generator.picked() + sent, &input);
            guessed.extend((0..input.rows()).map(|at| (row(&input, at), row(&outputs, at))));
            tally.further += input.rows();
        }
        output = guessed.pop_front().unwrap().1;
    }
    generator.release(generator.picked(), None);
    std::iter::from_fn(|| reader.pieces.try_recv().ok().map(|it| *it)).collect()
}

/// A model that drafts for itself is never wrong only if drafts have the answer's noise, penalties and biases.
#[tokio::test]
async fn no_bit_of_an_answer_depends_on_drafts_which_share_its_luck() {
    let (model, rough) = (draft_model::open("tiny".as_ref()).unwrap(), rough());
    let [plain, by_itself, by_rough] =
        [None, Some(&model), Some(&rough)].map(|draft| gateway(&model, draft));
    let [mut none, mut own, mut others]: [Tally; 3] = Default::default();
    for seed in 0..SEEDS {
        let expected = answer(&plain, (seed, FAR), None, &mut none).await;
        assert_eq!(answer(&by_itself, (seed, FAR), None, &mut own).await, expected, "seed {seed}");
        assert_eq!(
            answer(&by_rough, (seed, FAR), None, &mut others).await,
            expected,
            "seed {seed}"
        );
        answer(&by_itself, (seed, Duration::from_millis(10)), None, &mut none).await;
    }
    assert_eq!(none, Tally::default(), "without a drafter, and on quick links");
    assert!(own.right > 100 && own.wrong == 0, "{own:?}");
    assert!(others.right > 50 && others.wrong > 50, "{others:?}");
}

#[tokio::test]
async fn nor_on_drafts_that_follow_a_step() {
    let (model, rough) = (draft_model::open("tiny".as_ref()).unwrap(), rough());
    let [plain, by_itself, by_rough] =
        [None, Some(&model), Some(&rough)].map(|draft| gateway(&model, draft));
    let [mut none, mut own, mut others]: [Tally; 3] = Default::default();
    for seed in 0..SEEDS {
        let expected = answer(&plain, (seed, FAR), None, &mut none).await;
        for (shared, tally) in [(&by_itself, &mut own), (&by_rough, &mut others)] {
            assert_eq!(
                answer(shared, (seed, FAR), Some(FAR), tally).await,
                expected,
                "seed {seed}"
            );
        }
    }
    assert!(own.further > 100 && own.wrong == 0, "{own:?}");
    assert!(others.further > 50 && others.wrong > 50, "{others:?}");
}

#[tokio::test]
async fn drafts_that_the_answer_has_overtaken_do_not_follow() {
    let model = draft_model::open("tiny".as_ref()).unwrap();
    let (shared, trip) = (gateway(&model, Some(&model)), Trip { time: FAR, ..Trip::default() });
    let drafter = Drafter::load(model, shared.model.clone()).unwrap();
    let mut drafts = Drafts::new(drafter.into(), &[5, 6, 7]);
    let outlook = || {
        let banned = shared.model.text.ends().iter().map(|it| (*it, f32::NEG_INFINITY));
        let steering = Steering { biases: banned.collect(), ..Steering::default() };
        Outlook { sampling: Sampling::default(), steering, rows_left: 99 }
    };
    assert!(drafts.guess_further(trip, 0, outlook()).is_none(), "it reads the prompt first");
    drop(drafts.cache.lock().await);
    assert!(drafts.guess_further(trip, 1, outlook()).is_none(), "it knows of none that was sent");
    for (answer, follows) in [(&[8][..], false), (&[], true)] {
        let drafted = drafts.guess_further(trip, 0, outlook()).unwrap().await;
        assert_eq!(drafts.take(answer, drafted).is_some(), follows);
    }
}
