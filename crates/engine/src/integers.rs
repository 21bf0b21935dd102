//! A converted model's stage as a volunteer's backend.

use std::sync::Arc;

use hearthmesh_batching::{Keeping, StepError};
use hearthmesh_exact::PAGE_ROWS;
use hearthmesh_model::{Tensor, language::IntegerStage};

use crate::{Backend, BackendError, Booking, Computed, OpenError, PLANNED_ROWS, Step};

const MISFIT: BackendError = BackendError::Declined("it does not fit the model");

pub(crate) struct Integers(Arc<IntegerStage>);

impl Integers {
    pub fn new(stage: Arc<IntegerStage>) -> Result<Self, OpenError> {
        let least = PLANNED_ROWS.min(stage.architecture.context_length);
        if stage.engine.cache_rows() < least {
            let mib = (least.div_ceil(PAGE_ROWS) * stage.page_bytes).div_ceil(1 << 20);
            return Err(OpenError::CacheTooSmall { mib });
        }
        Ok(Self(stage))
    }

    fn fits(&self, step: &Step) -> bool {
        let model = &self.0.architecture;
        step.position + step.input.rows() <= model.context_length
            && step.input.width() == model.width
    }
}

impl Backend for Integers {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        let (engine, mut lone_sessions) = (&self.0.engine, Vec::new());
        let fitting = steps.iter().filter(|step| self.fits(step)).map(|step| {
            let mut session = step.session;
            if session == Step::ALONE {
                session = engine.new_session();
                lone_sessions.push(session);
            }
            in_integers(session, step)
        });
        let mut outputs = engine.run(fitting.collect()).into_iter();
        lone_sessions.into_iter().for_each(|session| engine.close(session));
        let computed = steps.iter().map(|step| {
            if !self.fits(step) {
                return Err(MISFIT);
            }
            let rows = outputs.next().expect("one for each step")?;
            Ok(Tensor::of_rows(rows))
        });
        computed.collect()
    }

    fn advance(&self, new: &[Step]) -> Vec<(u64, Computed)> {
        let (fitting, misfits): (Vec<_>, Vec<_>) = new.iter().partition(|step| self.fits(step));
        let ended =
            self.0.engine.advance(fitting.iter().map(|it| in_integers(it.session, it)).collect());
        let ended = ended.into_iter().map(|(session, output)| {
            (session, output.map(Tensor::of_rows).map_err(BackendError::from))
        });
        ended.chain(misfits.iter().map(|step| (step.session, Err(MISFIT)))).collect()
    }

    fn slices_steps(&self) -> bool {
        true
    }

    fn close(&self, session: u64) {
        self.0.engine.close(session);
    }

    fn fork(&self, source: u64, new: u64, rows: usize) -> bool {
        self.0.engine.fork(source, new, rows, Keeping::Firm) == rows
    }

    fn caches_agree(&self, one: u64, other: u64) -> bool {
        self.0.engine.caches_agree(one, other)
    }

    fn sessions_max(&self) -> u32 {
        (self.0.engine.cache_rows() / Booking::Paged.planned_rows()).max(1) as u32
    }
}

fn in_integers(session: u64, step: &Step) -> hearthmesh_batching::Step {
    hearthmesh_batching::Step::new(session, step.position, step.input.to_rows(), Keeping::Firm)
}

impl From<StepError> for BackendError {
    fn from(error: StepError) -> Self {
        match error {
            StepError::MissingRows => Self::MissingRows,
            StepError::Full => Self::Full,
            StepError::Device(why) => Self::Failed(why),
        }
    }
}
