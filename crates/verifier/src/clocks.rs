//! The settlement clocks of a leader: one for each cell.

use std::sync::Arc;

use hearthmesh_dispatch::Clock;
use hearthmesh_host::Keyring;
use hearthmesh_protocol::CELLS_MAX;
use parking_lot::Mutex;
use tokio::time::Instant;

pub struct Clocks {
    keyring: Arc<Keyring>,
    started: Instant,
    /// What each cell's gateways have reported in the latest term in which this replica led.
    cells: [Mutex<Option<Clock>>; CELLS_MAX],
}

impl Clocks {
    pub fn new(keyring: Arc<Keyring>) -> Self {
        Self { keyring, started: Instant::now(), cells: std::array::from_fn(|_| Mutex::default()) }
    }

    /// Gives `work` the clock of the cell of `gateway` in this `term`, and its time in milliseconds. None if the
    /// pool has no such gateway.
    pub fn with<T>(
        &self,
        term: u64,
        gateway: u16,
        work: impl FnOnce(&mut Clock, u64) -> T,
    ) -> Option<T> {
        let pool = self.keyring.pool();
        let cell = pool.gateways.get(usize::from(gateway))?.cell;
        let mut clock = self.cells[cell.index()].lock();
        let now_ms = self.started.elapsed().as_millis() as u64;
        clock.take_if(|clock| clock.term() != term);
        let clock = clock.get_or_insert_with(|| {
            let indices = pool.gateways_in(cell).map(|(index, _)| index as u16);
            Clock::of_cell(term, indices.collect(), now_ms)
        });
        Some(work(clock, now_ms))
    }
}
