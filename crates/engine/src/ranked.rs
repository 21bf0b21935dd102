//! Several devices as one. All give the same bits, so it does not matter which holds a stage.

use std::sync::Arc;

use hearthmesh_exact::{Device, DeviceError, Head, HeadKernel, Stage, StageKernel};

/// Loads each stage on the first that has room for it.
pub struct Ranked {
    pub first: Arc<dyn Device>,
    pub others: Vec<Arc<dyn Device>>,
}

impl Ranked {
    fn load<T>(
        &self,
        load: impl Fn(&dyn Device) -> Result<T, DeviceError>,
    ) -> Result<T, DeviceError> {
        let mut loaded = load(&*self.first);
        for next in &self.others {
            let Err(why @ DeviceError::OutOfMemory(_)) = &loaded else { break };
            tracing::warn!("{why}; computing this part of the model on {}", next.name());
            loaded = load(&**next);
        }
        loaded
    }
}

impl Device for Ranked {
    fn name(&self) -> String {
        self.first.name()
    }

    fn has_lazy_caches(&self) -> bool {
        self.first.has_lazy_caches()
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        self.load(|device| device.load_stage(stage, pages))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        self.load(|device| device.load_head(head))
    }
}
