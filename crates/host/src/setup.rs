//! What every trusted role is started with.

use std::{path::PathBuf, sync::Arc};

use hearthmesh_model::Model;
use hearthmesh_protocol::{Cell, Identity, Pool, RoleSecret};
use hearthmesh_transport::{Config, Listen, Wire};

use crate::{Keyring, keyring::RoleSecrets};

/// The settings of a gateway, an auditor or a verifier.
#[derive(Clone)]
pub struct Trusted {
    /// The pool file that it started with. Others' keys may have changed since.
    pub pool: Arc<Pool>,
    /// Whose keys are good now.
    pub keyring: Arc<Keyring>,
    /// The one in its key file, which may have been replaced: see [`Trusted::secrets`].
    pub secret: RoleSecret,
    /// Known to no other node.
    pub copy_secrets: crate::operator::CopySecrets,
    /// Its node key, which the pool file lists.
    pub identity: Identity,
    /// Where that key is kept, outside `data_dir`. A verifier or a gateway keeps its pin beside it.
    pub key_file: PathBuf,
    /// The weights that the pool file names.
    pub model: Model,
    /// Where it takes links.
    pub listen: std::net::SocketAddr,
    /// Where it serves HTTP.
    pub http: std::net::SocketAddr,
    /// With one, that is HTTPS.
    pub certificate: Option<crate::http::Certificate>,
    /// Its disk.
    pub data_dir: PathBuf,
    /// Whether it has been asked to stop.
    pub stop: crate::Stop,
    /// Delays and cuts, for tests.
    pub wire: Option<Arc<dyn Wire>>,
}

impl Trusted {
    /// The cell that it works for.
    pub fn cell(&self) -> Cell {
        self.pool.cell_of(self.identity.public_key())
    }

    /// Those that the nodes of its role share.
    pub fn secrets(&self) -> RoleSecrets {
        RoleSecrets::new(self.keyring.clone(), self.identity.clone(), self.secret.clone())
    }

    /// The settings for its links.
    pub fn links(&self) -> Config {
        let listen = Listen::Tcp(self.listen);
        Config { wire: self.wire.clone(), ..Config::new(self.identity.clone(), listen) }
    }
}
