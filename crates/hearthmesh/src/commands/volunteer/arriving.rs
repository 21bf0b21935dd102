//! Keeps the pool told that a stage is on its way, while it is fetched and loaded.

use std::{
    fs,
    path::PathBuf,
    sync::mpsc::{self, RecvTimeoutError},
    time::Duration,
};

use hearthmesh_volunteer::Placing;

const TELL_EVERY: Duration = Duration::from_secs(4);

/// It tells for as long as this lives, but not while a download stands still.
pub struct Arriving {
    _until_dropped: mpsc::Sender<()>,
}

impl Arriving {
    /// For these `places`, each with the folder to which its files go.
    pub fn start(places: Vec<(Placing, PathBuf)>) -> Self {
        let (sender, dropped) = mpsc::channel();
        std::thread::spawn(move || {
            let mut before = None;
            while dropped.recv_timeout(TELL_EVERY) == Err(RecvTimeoutError::Timeout) {
                let files = places.iter().flat_map(|it| fs::read_dir(&it.1)).flatten().flatten();
                let partial =
                    files.filter(|it| it.path().extension().is_some_and(|it| it == "partial"));
                let bytes =
                    partial.flat_map(|it| it.metadata()).map(|it| it.len()).reduce(|a, b| a + b);
                if std::mem::replace(&mut before, bytes) != bytes || bytes.is_none() {
                    places.iter().for_each(|it| it.0.tell_arriving());
                }
            }
        });
        Self { _until_dropped: sender }
    }
}
