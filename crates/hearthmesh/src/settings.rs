//! The options that several commands share. Each mistake is refused with how to mend it.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use hearthmesh_audit::Form;
use hearthmesh_host::{
    Keyring, Revocations, Trusted, disk,
    http::{Certificate, ReservedPort},
    operator::{CopySecrets, Issuer, PoolDir, Role, check_unchanged, has_manifest, read_secrets},
    revocations,
};
use hearthmesh_model::{Language, Model, language::Part};
use hearthmesh_protocol::{Identity, Peer, Pool, RoleSecret, SignedPool};
use hearthmesh_transport::Wire;
use hearthmesh_volunteer::Home;

const ACME_PORT: u16 = 443;

/// The pool's public files.
#[derive(Clone, clap::Args)]
pub struct PoolArgs {
    /// The pool file
    #[arg(long, env = "HEARTHMESH_POOL", default_value = "pool.toml", value_name = "FILE")]
    pub pool: PathBuf,
}

impl PoolArgs {
    /// Reads the pool file.
    pub fn load(&self) -> Result<Pool> {
        let shown = self.pool.display();
        let text = fs::read_to_string(&self.pool).with_context(|| {
            format!("cannot read {shown}; give --pool the pool file that `hearthmesh init` made")
        })?;
        Pool::from_toml(&text).with_context(|| format!("{shown} is not a usable pool file"))
    }

    /// The model at `path`, or else beside the pool file, if it is the one that `pool` serves.
    pub fn model(&self, pool: &Pool, path: Option<&PathBuf>) -> Result<Model> {
        // A command that names the folder of one of its models keeps working after a change.
        let has_changed = !pool.former_models.is_empty();
        let found = has_changed.then(|| self.folder_of(&pool.manifest, path)).flatten();
        let path = found.or(path.cloned()).unwrap_or_else(|| self.dir().model_file());
        let shown = path.display();
        let model = Form::find(pool.model, &path, pool.stages)
            .with_context(|| format!("cannot use {shown}; give --model the pool's model file"))?;
        let advice = match Form::is_source(&path) {
            true => "; if the pool's model was converted to w4, only its folder `model` will do",
            false => "",
        };
        ensure!(
            model.id() == pool.model,
            "{shown} holds other weights; copy the pool's again{advice}"
        );
        // The id leaves out the calibration, which sets the noise bound. Splitting makes that anew.
        if let Some(language) = model.language().filter(|_| !Form::is_source(&path)) {
            let is_whole = language.manifest().hash()[..] == pool.manifest;
            ensure!(is_whole, "the manifest in {shown} is damaged; copy the pool's again");
        }
        let width = model.width();
        ensure!(width == pool.width, "the pool file's `width` must be {width}, as in {shown}");
        let stages = model.stages();
        ensure!(stages == pool.stages, "the pool file's `stages` must be {stages}, as in {shown}");
        Ok(model)
    }

    /// The model's folder that has this `manifest`: the one that is `given`, or one beside that or the pool file.
    pub fn folder_of(&self, manifest: &[u8], given: Option<&PathBuf>) -> Option<PathBuf> {
        let given = given.map(|it| if it.is_dir() { it.clone() } else { it.with_file_name("") });
        let beside = given.as_ref().map(|it| PoolDir(it.join("..")));
        let given = given.filter(|it| has_manifest(it, manifest));
        given.or_else(|| beside.iter().chain([&self.dir()]).find_map(|it| it.folder_of(manifest)))
    }

    /// Those of the models that `pool` served before whose folders are still here.
    fn former_models(&self, pool: &Pool, given: Option<&PathBuf>) -> Result<Vec<Model>> {
        let folders =
            pool.former_models.iter().filter_map(|it| self.folder_of(&it.manifest, given));
        Ok(folders.map(Model::open).collect::<Result<_, _>>()?)
    }

    /// The folder of the pool file.
    pub fn dir(&self) -> PoolDir {
        let folder = self.pool.parent().filter(|it| !it.as_os_str().is_empty());
        PoolDir(folder.unwrap_or(Path::new(".")).into())
    }
}

/// Whether all of the file of that `part` is in the folder of `language`. It may still be being copied.
pub fn is_whole(language: &Language, part: &Part) -> bool {
    let found = language.folder().and_then(|folder| fs::metadata(folder.join(&part.file)).ok());
    found.is_some_and(|it| it.len() == part.bytes)
}

/// A volunteer's folder.
#[derive(clap::Args)]
pub struct HomeArgs {
    /// Where this volunteer keeps its recent hops and what it fetched; made if missing
    #[arg(long, env = "HEARTHMESH_DATA_DIR", default_value = "volunteer-data", value_name = "DIR")]
    data_dir: PathBuf,
}

impl HomeArgs {
    pub fn home(&self) -> Home {
        Home(self.data_dir.clone())
    }
}

/// The pool file and its issuer's key.
#[derive(clap::Args)]
pub struct OperatorArgs {
    #[command(flatten)]
    public: PoolArgs,
    /// The issuer's key [default: issuer.key, beside the pool file]
    #[arg(long, env = "HEARTHMESH_ISSUER_FILE", value_name = "FILE")]
    issuer: Option<PathBuf>,
}

impl OperatorArgs {
    pub fn load(&self) -> Result<(Pool, Issuer)> {
        let pool = self.public.load()?;
        let path = self.issuer.clone().unwrap_or_else(|| self.public.dir().issuer_file());
        let issuer = Issuer::open(&path, &pool).context("give --issuer the pool's issuer.key")?;
        Ok((pool, issuer))
    }

    pub fn dir(&self) -> PoolDir {
        self.public.dir()
    }
}

/// The settings of a gateway, an auditor or a verifier.
#[derive(Clone, clap::Args)]
pub struct TrustedArgs {
    #[command(flatten)]
    pub public: PoolArgs,
    /// This node's key file, which says which of the pool's nodes it is
    #[arg(long, env = "HEARTHMESH_KEY_FILE", value_name = "FILE")]
    key: PathBuf,
    /// The model file [default: model.safetensors, beside the pool file]
    #[arg(long, env = "HEARTHMESH_MODEL", value_name = "FILE")]
    pub model: Option<PathBuf>,
    /// Where this node keeps its state; made if missing
    #[arg(long, env = "HEARTHMESH_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Where to take links [default: the port of its `address` in the pool file]
    #[arg(long, env = "HEARTHMESH_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to serve HTTP [default: the port of its `url` in the pool file]
    #[arg(long, env = "HEARTHMESH_HTTP", value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// Serve HTTPS with this certificate chain (PEM)
    // Off, since it needs a certificate. Turn it on in a pool made with `init --https`, which says
    // what that gains, unless a proxy does the TLS. See journal/bugs/bug-52-tls-hellos.md.
    #[arg(long, env = "HEARTHMESH_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key (PEM)
    #[arg(long, env = "HEARTHMESH_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Where to show ACME's challenge, in a pool made with `init --acme`. Authorities ask on port 443 [default: that port]
    #[arg(long, env = "HEARTHMESH_ACME_LISTEN", value_name = "IP:PORT")]
    acme_listen: Option<SocketAddr>,
    /// After SIGTERM, how long answers under way may take. The node has exited 20 s later at most
    #[arg(long, env = "HEARTHMESH_DRAIN_S", value_name = "SECONDS", default_value_t = 300)]
    drain_s: u32,
    #[arg(skip)]
    pub wire: Option<Arc<dyn Wire>>,
}

impl TrustedArgs {
    /// The node, and its HTTP port. That is taken before the folder is opened and the weights are read.
    pub fn load(&self, role: Role) -> Result<(Trusted, ReservedPort)> {
        let pool = self.public.load()?;
        let [seed, secret] = read_secrets(&self.key).context("give --key this node's key file")?;
        let identity = Identity::from_seed(seed);
        let peer = self.entry_of(&pool, role, &identity)?;
        let (listen, http) = self.sockets(peer)?;
        let certificate = match (self.certificate(&pool, &peer.url)?, &pool.acme) {
            (Some(given), _) => Some(given),
            (None, Some(directory)) if peer.url.starts_with("https:") => {
                // Its keys are kept there.
                fs::create_dir_all(&self.data_dir)?;
                disk::make_private(&self.data_dir);
                let challenges = self.acme_listen.unwrap_or((http.ip(), ACME_PORT).into());
                let challenges = Some(challenges).filter(|it| it.port() != http.port());
                let folder = self.data_dir.join("acme");
                Some(Certificate::by_acme((&peer.url, directory), &folder, challenges)?)
            }
            (None, _) => Some(Certificate::of_node(&identity)?),
        };
        let port = ReservedPort::take(http, certificate.clone());
        disk::claim(&self.data_dir)?;
        disk::check_pool(&self.data_dir, pool.root)?;
        check_unchanged(&self.key, identity.public_key(), &self.data_dir)?;
        disk::make_private(&self.data_dir);
        // A second node on this folder has no use for advice about ports.
        let port = port?;
        // A restore replaces a verifier's folder, and leaves there what the operator had revoked.
        let in_folder = self.data_dir.join(revocations::FILE);
        let revoked = match role {
            Role::Verifier => self.key.with_extension("revoked"),
            _ => in_folder.clone(),
        };
        let revocations = Revocations::open(revoked.clone(), &pool)
            .with_context(|| format!("cannot read {}", revoked.display()))?;
        if role == Role::Verifier {
            let restored = revocations::read(&in_folder, &pool);
            revocations
                .extend(&restored.with_context(|| format!("cannot read {}", in_folder.display()))?);
        }
        let model = self.public.model(&pool, self.model.as_ref())?;
        let model = model.with_former(self.public.former_models(&pool, self.model.as_ref())?);
        let data_dir = self.data_dir.clone();
        let pool = Arc::clone(&*SignedPool::try_from(pool.text)?);
        let node = Trusted {
            keyring: Keyring::with_revocations(
                pool.clone(),
                Some(self.public.pool.clone()),
                revocations,
            ),
            pool,
            secret: RoleSecret(secret),
            copy_secrets: CopySecrets::read(&self.key)?,
            identity,
            key_file: self.key.clone(),
            model,
            listen,
            http,
            certificate,
            data_dir,
            stop: hearthmesh_host::Stop::new(std::time::Duration::from_secs(self.drain_s.into())),
            wire: self.wire.clone(),
        };
        Ok((node, port))
    }

    /// Where the node takes links and serves HTTP, if the pool file lists it as `peer`.
    pub(crate) fn sockets(&self, peer: &Peer) -> Result<(SocketAddr, SocketAddr)> {
        let listen = self.listen.or_else(|| socket_for(&peer.address)).with_context(|| {
            format!("the address `{}` in the pool file must be `host:port`", peer.address)
        })?;
        let http = self.http.or_else(|| socket_for_url(&peer.url)).with_context(|| {
            format!("the url `{}` in the pool file must be like `http://host:port`", peer.url)
        })?;
        ensure!(listen != http, "links and HTTP cannot share {http}; give each its own port");
        Ok((listen, http))
    }

    /// The one that it was given. Fails if it has none, and no other way to serve `url`.
    pub(crate) fn certificate(&self, pool: &Pool, url: &str) -> Result<Option<Certificate>> {
        let https = url.starts_with("https:");
        let Some((chain, key)) = self.tls_cert.as_ref().zip(self.tls_key.as_ref()) else {
            ensure!(
                !https || self.http.is_some() || pool.acme.is_some(),
                "the pool file promises {url}; give --tls-cert and --tls-key, or, behind a proxy \
                 that does TLS, say where to listen with --http"
            );
            return Ok(None);
        };
        ensure!(https, "with a certificate, {url} in the pool file must start with `https:`");
        Certificate::read(chain, key).map(Some)
    }

    fn entry_of<'a>(&self, pool: &'a Pool, role: Role, identity: &Identity) -> Result<&'a Peer> {
        let find = |role: Role| role.peers(pool).iter().find(|p| p.key == identity.public_key());
        if let Some(peer) = find(role) {
            return Ok(peer);
        }
        let shown = self.key.display();
        match Role::ALL.into_iter().find(|other| find(*other).is_some()) {
            Some(other) => bail!(
                "the pool file lists {shown} among the {other}s; run `hearthmesh {other}` with it, \
                 or give --key one of keys/{role}-*.key"
            ),
            None => bail!(
                "the pool file does not list {shown}; use one of its keys/{role}-*.key, and copy \
                 both again after `hearthmesh rotate`"
            ),
        }
    }
}

/// Where to listen, so as to be reached at `host:port`. A public address may belong to a router in
/// front of this machine, so that means every interface; loopback stays loopback.
pub fn socket_for(address: &str) -> Option<SocketAddr> {
    let (host, port) = address.rsplit_once(':')?;
    let ip = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => IpAddr::from([0u16; 8]),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Some(SocketAddr::new(ip, port.parse().ok()?))
}

fn socket_for_url(url: &str) -> Option<SocketAddr> {
    let (scheme, host) = url.trim_end_matches('/').split_once("://")?;
    let usual_port = [("http", 80), ("https", 443)].into_iter().find(|pair| pair.0 == scheme)?.1;
    socket_for(host).or_else(|| socket_for(&format!("{host}:{usual_port}")))
}
