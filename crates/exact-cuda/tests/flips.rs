//! No flipped bit gets past the guard. With `HEARTHMESH_DEVICE=cuda` this runs on the first card.

#[expect(dead_code, reason = "the other tests use the rest")]
mod emulation;

use std::{env, sync::Arc};

use hearthmesh_batching::Twice;
use hearthmesh_exact::{
    DeviceError,
    flips::{Planter, Spot},
};
use hearthmesh_exact_cuda::{Address, Card, Cuda, Driver, Launch};

struct Flipping(Arc<dyn Driver>, Arc<Planter>);

impl Driver for Flipping {
    fn card(&self) -> &Card {
        self.0.card()
    }

    fn allocate(&self, bytes: usize) -> Result<Address, DeviceError> {
        let note =
            |buffer: &Address| self.1.note_region(Spot { buffer: *buffer, offset: 0 }, bytes);
        self.0.allocate(bytes).inspect(note)
    }

    unsafe fn free(&self, address: Address) {
        // SAFETY: The caller has promised it.
        unsafe { self.0.free(address) }
    }

    unsafe fn upload(&self, to: Address, bytes: &[u8]) -> Result<(), DeviceError> {
        // SAFETY: The caller has promised it.
        unsafe { self.0.upload(to, bytes) }
    }

    unsafe fn download(&self, from: Address, bytes: &mut [u8]) -> Result<(), DeviceError> {
        // SAFETY: The caller has promised it.
        unsafe { self.0.download(from, bytes) }
    }

    unsafe fn launch(&self, launch: Launch<'_>, arguments: &[u8]) -> Result<(), DeviceError> {
        // SAFETY: The byte belongs to what is loaded, and the caller has promised the rest.
        unsafe {
            if let Some((Spot { buffer, offset }, bit)) = self.1.note_launch() {
                let (address, mut byte) = (buffer + offset as Address, [0]);
                self.0.download(address, &mut byte)?;
                self.0.upload(address, &[byte[0] ^ bit])?;
            }
            self.0.launch(launch, arguments)
        }
    }
}

#[test]
fn no_flip_in_weights_caches_or_a_steps_values_gets_out() {
    let (cuda, prompt, flips) = if env::var("HEARTHMESH_DEVICE").is_ok_and(|it| it == "cuda") {
        (Cuda::open(0).unwrap(), 34, 20)
    } else {
        let card = Card {
            name: "small".into(),
            multiprocessors: 1,
            slice_rows: 16,
            has_warp_groups: true,
        };
        (emulation::Kernels::compile(&[]).device(card), 8, 1)
    };
    let flips = env::var("FLIPS").map_or(flips, |it| it.parse().unwrap());
    let planter = Arc::new(Planter::default());
    let flipping = Cuda::with_driver(Arc::new(Flipping(cuda.driver(), planter.clone())));
    let tally = planter.tally(&Twice(Arc::new(flipping)), prompt, flips).unwrap();
    println!("{tally:?}");
    assert!(tally.shows_a_guard());
}
