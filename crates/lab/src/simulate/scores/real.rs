//! Real arithmetic. Only what a cheater sends is kept; honest hops are computed when they are
//! needed, which for most is never.

use hearthmesh_judge::Residual;
use hearthmesh_model::{Expected, Matrix};
use hearthmesh_protocol::{Finding, Outcome, Stage, digest_of};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Bench, Exam, Hand, hit, run_dithered};
use crate::{
    attack::Target,
    inputs::answer_error,
    scenario::Attack,
    simulate::{career::Career, trips::Trip},
};

/// Checking an answer costs two audits, so only one in so many of those audited is checked.
const ANSWERS_PER_CHECK: u8 = 8;

impl Bench<'_> {
    pub(super) fn examine_really(&mut self, exam: Exam, careers: &mut [Career]) -> Vec<Finding> {
        let Exam { trip, hands, scope, seen } = exam;
        let mut findings = Vec::new();
        // The stage last examined, its output, and its error if that is inside the bound.
        let mut before: Option<(Stage, Matrix, Option<Residual>)> = None;
        for stage in scope.hops.iter() {
            if !seen.contains(stage) {
                findings.push(Finding { stage, outcome: Outcome::Unseen });
                continue;
            }
            let position = stage.position();
            let (x, residual) = match before.take().filter(|it| stage.previous() == Some(it.0)) {
                Some((_, output, residual)) => (output, residual),
                None => (self.input_at(trip, hands, position, careers), None),
            };
            let y = self.output_at(trip, hands, (position, &x), careers);
            let (outcome, residual) = self.score(trip, hands, stage, (&x, &y), residual);
            let outcome = match outcome {
                Outcome::Beyond { drift, .. }
                    if self.is_far(trip, hands, (position, &x), careers) =>
                {
                    Outcome::Far {
                        is_measured: true,
                        drift,
                        departed: trip.alterations.first().and_then(|it| Stage::at(it.position)),
                    }
                }
                outcome => outcome,
            };
            findings.push(Finding { stage, outcome });
            before = Some((stage, y, residual));
        }
        if let Some((last, answer, _)) = before
            && last.next(hands.len()).is_none()
            && trip.alterations.is_empty()
            && self.stock.model().language().is_none()
            && trip.request.0[0].is_multiple_of(ANSWERS_PER_CHECK)
        {
            let (classes, x) = (
                hands.iter().map(|it| it.arithmetic.class).collect::<Vec<_>>(),
                self.input_at(trip, hands, 0, careers),
            );
            self.answers_checked += 1;
            self.answers_wrong +=
                u64::from(answer_error(self.stock.model(), &classes, &x, &answer) > 1.0);
        }
        findings
    }

    fn is_far(
        &self,
        trip: &Trip,
        hands: &[Hand],
        (position, x): (usize, &Matrix),
        careers: &mut [Career],
    ) -> bool {
        let mut expected =
            Expected::new(self.stock.model(), self.input_at(trip, hands, 0, careers));
        !expected.is_near(position, x, 0..x.rows())
    }

    /// Of the last row's token.
    pub(super) fn diverge_really(
        &self,
        trip: &Trip,
        hands: &[Hand],
        careers: &mut [Career],
    ) -> f32 {
        let [x, y] = [0, hands.len()].map(|position| self.input_at(trip, hands, position, careers));
        Expected::new(self.stock.model(), x).divergence(&y, y.rows() - 1)
    }

    /// The input and the output of the hop at `position`.
    pub(super) fn compute_hop(
        &self,
        trip: &Trip,
        hands: &[Hand],
        position: usize,
        careers: &mut [Career],
    ) -> (Matrix, Matrix) {
        let x = self.input_at(trip, hands, position, careers);
        let y = self.output_at(trip, hands, (position, &x), careers);
        (x, y)
    }

    fn input_at(
        &self,
        trip: &Trip,
        hands: &[Hand],
        position: usize,
        careers: &mut [Career],
    ) -> Matrix {
        let earlier = trip.alterations.iter().rev().filter(|it| it.position < position);
        let mut kept =
            earlier.filter_map(|it| Some((it.position + 1, it.output.as_deref()?.clone())));
        let (from, x) = kept.next().unwrap_or_else(|| {
            let input = trip.job.input;
            (0, self.stock.inputs().make(input.kind, input.rows, input.seed))
        });
        (from..position).fold(x, |x, position| self.output_at(trip, hands, (position, &x), careers))
    }

    fn output_at(
        &self,
        trip: &Trip,
        hands: &[Hand],
        (position, x): (usize, &Matrix),
        careers: &mut [Career],
    ) -> Matrix {
        let (block, hand) = (self.stock.model().block(position), &hands[position]);
        let Some(altered) = trip.alterations.iter().find(|it| it.position == position) else {
            if trip
                .alterations
                .iter()
                .any(|it| it.attack == Attack::FrameNext && it.position + 1 == position)
            {
                return block.run(x, &hand.arithmetic);
            }
            let coins = (self.secret, trip.request, position);
            let rng = &mut ChaCha8Rng::from_seed(digest_of("simulated dither", &coins));
            return run_dithered(&*block, x, &hand.arithmetic, rng);
        };
        altered.output.as_deref().cloned().unwrap_or_else(|| {
            // A framer is granted its victim's very arithmetic, with no dither: the worst case.
            let victim = hands.get(position + 1).map(|next| next.arithmetic);
            let target = Target {
                request: trip.request,
                x,
                honest: &block.run(x, &hand.arithmetic),
                victim,
            };
            careers[altered.career].tamperer.alter(altered.attack, altered.strength, target)
        })
    }

    /// What [`Reader::examine`](hearthmesh_judge::Reader::examine) does, less the exhibits.
    fn score(
        &self,
        trip: &Trip,
        hands: &[Hand],
        stage: Stage,
        (x, y): (&Matrix, &Matrix),
        before: Option<Residual>,
    ) -> (Outcome, Option<Residual>) {
        let (block, request) = (self.stock.model().block(stage.position()), trip.request);
        let class = hands[stage.position()].arithmetic.class;
        let measured = block.measure(x, y, class);
        if let Some(beyond) = measured.beyond {
            return (hit(request, stage, beyond.drift), None);
        }
        let (reading, residual) = self.reader.read(request, (x, y), measured, before.as_ref());
        (Outcome::Within(reading), Some(residual))
    }
}
