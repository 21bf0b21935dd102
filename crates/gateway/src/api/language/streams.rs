//! Whether a request asks for a stream, which has to be known before its turn has come.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::task::spawn_blocking;

/// One that waits for its turn has not been read yet.
#[derive(Clone)]
pub(super) struct Streams(Arc<Mutex<Knowledge>>);

#[derive(Clone)]
enum Knowledge {
    Unread(Bytes),
    Known(bool),
}

impl Streams {
    pub fn of(body: Bytes) -> Self {
        Self(Arc::new(Knowledge::Unread(body).into()))
    }

    /// Lets go of the body, too.
    pub fn learn(&self, streams: bool) {
        *self.0.lock() = Knowledge::Known(streams);
    }

    pub async fn is_so(&self) -> bool {
        #[derive(Deserialize)]
        struct Asked {
            stream: bool,
        }
        let known = self.0.lock().clone();
        match known {
            Knowledge::Known(streams) => streams,
            Knowledge::Unread(body) => {
                let read = move || serde_json::from_slice(&body).is_ok_and(|it: Asked| it.stream);
                spawn_blocking(read).await.expect("a panic ends the process")
            }
        }
    }
}
