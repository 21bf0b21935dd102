//! Displaced answers on several auditors.

use futures::FutureExt;
use hearthmesh_audit::Calibrated;
use hearthmesh_model::Model;
use hearthmesh_protocol::displaced::StepInput;

use super::*;

const SPEED: Speed = Speed { row: 1e-3, lone_row: 1e-3, attention: 0.0 };

/// Each takes just the time that it says, changes nothing, and refuses rows that do not follow those that it has.
struct Chain {
    model: Model,
    held: [StageSet; 2],
    rows: Mutex<[usize; 2]>,
}

#[async_trait]
impl Stages for Chain {
    fn held(&self) -> Vec<StageSet> {
        self.held.into()
    }

    fn gateways(&self) -> usize {
        1
    }

    async fn step(&self, seat: usize, step: AnswerStep, _: Duration) -> Option<Tensor> {
        let rows = match step.input {
            StepInput::Tokens(tokens) => self.model.language()?.input(&tokens),
            StepInput::Rows(rows) => rows,
        };
        (self.rows.lock()[seat] == step.position).then_some(())?;
        tokio::time::sleep(Duration::from_secs_f64(SPEED.row * rows.rows() as f64)).await;
        self.rows.lock()[seat] += rows.rows();
        Some(rows)
    }

    async fn call_roll(&self, _: usize, _: RollCall, _: Duration) -> Option<Roll> {
        Some(Roll { lost: Vec::new(), speed: SPEED })
    }
}

#[tokio::test(start_paused = true)]
async fn auditors_work_on_one_prompt_side_by_side_and_its_floor_counts_on_that() {
    let held = [0, 1].map(|it| StageSet::from_iter(Stage::at(it)));
    let chain = Arc::new(Chain { model: Model::tiny(2), held, rows: Mutex::default() });
    let (language, prompt) =
        (chain.model.language().unwrap(), Vec::from_iter((0..960).map(|it| it % 199)));
    let mut reference = Reference::new(chain.clone(), language, 1_000, 0.02);
    Arc::get_mut(&mut reference).unwrap().head_s = 0.0;
    (0..2).for_each(|seat| reference.call_roll(seat).now_or_never().unwrap());

    let (floor, began) = (reference.floors.enter(1, 0..960), Instant::now());
    let mut seat = Seat::new(&reference, floor.schedule(), 960, None);
    let outputs = seat.begin(&prompt, 0, true).await.unwrap();
    assert_eq!(Tensor::join(&outputs, 0..960), Some(language.input(&prompt)));
    let (took_s, floor_s) =
        (began.elapsed().as_secs_f64(), reference.costs().unwrap().prompt(0..960).work);
    // One after the other they would take 1.92 s.
    assert!([took_s, floor_s].iter().all(|it| (1.0..1.05).contains(it)), "{took_s} and {floor_s}");
}

#[test]
fn a_far_auditor_gets_answers_and_counts_for_the_floor_only_while_the_near_one_is_away() {
    let chain = Arc::new(Chain {
        model: Model::tiny(2),
        held: [StageSet::first(2); 2],
        rows: Mutex::default(),
    });
    let reference = Reference::new(chain.clone(), chain.model.language().unwrap(), 1_000, 0.02);
    for (far_s, is_away, seats, trips) in
        [(0.06, false, [0, 0], 0.002), (0.06, true, [1, 1], 0.06), (0.004, false, [0, 1], 0.004)]
    {
        let known = |trip_s| Known { speed: Some((SPEED, trip_s)), ..Known::default() };
        *reference.known.lock() = vec![Known { is_away, ..known(0.002) }, known(far_s)];
        assert_eq!([0, 1].map(|turn| reference.legs(turn).unwrap()[0].0), seats);
        assert_eq!(reference.costs().unwrap().trips, trips);
    }
}
