//! Keys and certificates.
//!
//! One authority signs a certificate for each node, one for the operator and one for publishers. Its first subject name is
//! `<name>.<role>.flotilla`, so a node learns a caller's role even if its own config does not list the caller.
//! A key that replaces a revoked one also has the name `<number>.generation.flotilla`, and a key from an
//! authority with a tag has `<tag>.authority.flotilla`.
//! An identity file is PEM: the private key, its certificate, and then the authority's certificate.

use crate::{
    Generation, Revocations, VERSIONS, handshake,
    revocation::{Serial, listed_as},
};
use flotilla_protocol::{
    Params, RecordHeader,
    cluster::{Cluster, NodeSpec, Role},
    codec,
};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    server::WebPkiClientVerifier,
    version::TLS13,
};
use std::{
    fs,
    io::{self, Write},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

/// The name of the identity that operator commands use.
pub const OPERATOR: &str = "operator";
/// That of publishers, which may read what is final, and change nothing.
pub const PUBLISHER: &str = "publisher";
const AUTHORITY: &str = "authority";
const GENERATION_SUFFIX: &str = ".generation.flotilla";
const TAG_SUFFIX: &str = ".authority.flotilla";
/// Begins the first line of an authority's file, if it has a tag.
const TAG_LINE: &str = "Tag: ";
const ROLES: [Role; 5] = [Role::Log, Role::Chain, Role::Builder, Role::Verifier, Role::Gateway];

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("{path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error(
        "{0:?} cannot name a node: use letters, digits and hyphens, and not \"operator\" or \"authority\""
    )]
    Name(String),
    #[error("bad key or certificate: {0}")]
    Invalid(String),
    #[error("{0} is missing, and is needed to make a key for {1}: put it back until this command has run")]
    NoAuthority(PathBuf, String),
    #[error("{0} did not sign the key of {1}, so it belongs to another cluster")]
    OtherAuthority(PathBuf, String),
}

fn invalid(cause: impl ToString) -> KeyError {
    KeyError::Invalid(cause.to_string())
}

/// Who is at the other end of a connection, as its certificate proves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    pub name: Arc<str>,
    /// `None` for the operator and publishers.
    pub role: Option<Role>,
}

impl Caller {
    pub fn node(spec: &NodeSpec) -> Self {
        Self { name: spec.name.as_str().into(), role: Some(spec.role) }
    }

    pub fn operator() -> Self {
        Self { name: OPERATOR.into(), role: None }
    }

    pub fn publisher() -> Self {
        Self { name: PUBLISHER.into(), role: None }
    }

    /// The operator or publishers.
    pub fn of_no_node(name: &str) -> Option<Self> {
        [Self::operator(), Self::publisher()].into_iter().find(|caller| *caller.name == *name)
    }

    pub fn is_operator(&self) -> bool {
        self.role.is_none() && *self.name == *OPERATOR
    }

    pub fn is_publisher(&self) -> bool {
        self.role.is_none() && !self.is_operator()
    }

    fn subject(&self) -> String {
        let role = self.role.map_or(self.name.to_string(), |role| role.to_string());
        format!("{}.{role}.flotilla", self.name)
    }

    pub(crate) fn server_name(&self) -> Result<ServerName<'static>, KeyError> {
        self.subject().try_into().map_err(|_| KeyError::Name(self.name.to_string()))
    }

    pub(crate) fn of_certificate(certificate: &CertificateDer) -> Option<(Self, Serial)> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let subject = certificate.valid_dns_names().next()?;
        let extra = |suffix| certificate.valid_dns_names().skip(1).find_map(|name| name.strip_suffix(suffix));
        let generation = extra(GENERATION_SUFFIX).map_or(Ok(0), str::parse).ok()?;
        let (name, role) = subject.strip_suffix(".flotilla")?.rsplit_once('.')?;
        let role = match role {
            OPERATOR | PUBLISHER if role == name => None,
            _ => Some(ROLES.into_iter().find(|known| known.to_string() == role)?),
        };
        Some((
            Self { name: name.into(), role },
            Serial { listed_as: listed_as(name, extra(TAG_SUFFIX)), generation },
        ))
    }
}

/// Signs a cluster's identities. No running node needs it.
pub struct Authority {
    key: KeyPair,
    /// A cluster's first has none if 0.4.0 or an earlier release made it.
    tag: Option<String>,
}

impl Authority {
    pub fn generate() -> Result<Self, KeyError> {
        Ok(Self { key: KeyPair::generate_for(&PKCS_ED25519).map_err(invalid)?, tag: None })
    }

    /// One whose keys no revocation under another authority reaches, be that of this cluster or of another.
    fn tagged() -> Result<Self, KeyError> {
        let Self { key, .. } = Self::generate()?;
        let tag = key.public_key_raw()[..8].iter().map(|byte| format!("{byte:02x}")).collect();
        Ok(Self { key, tag: Some(tag) })
    }

    fn to_pem(&self) -> String {
        let tag = self.tag.as_ref().map(|tag| format!("{TAG_LINE}{tag}\n"));
        tag.unwrap_or_default() + &self.key.serialize_pem()
    }

    /// Loads the one in `dir`, which must have signed the keys there of `holders`. `needed_by` is for the error.
    pub fn load<'a>(
        dir: &Path,
        holders: impl IntoIterator<Item = &'a str>,
        needed_by: &str,
    ) -> Result<Self, KeyError> {
        let path = path_of(dir, AUTHORITY);
        if !path.exists() {
            return Err(KeyError::NoAuthority(path, needed_by.into()));
        }
        let pem = read(dir, AUTHORITY)?;
        let tag = pem.lines().find_map(|line| line.strip_prefix(TAG_LINE)).map(Into::into);
        let authority = Self { key: KeyPair::from_pem(&pem).map_err(invalid)?, tag };
        for name in holders.into_iter().filter(|name| path_of(dir, name).exists()) {
            if !authority.signed(&read(dir, name)?)? {
                return Err(KeyError::OtherAuthority(path, name.into()));
            }
        }
        Ok(authority)
    }

    fn signed(&self, identity: &str) -> Result<bool, KeyError> {
        let [own, root] = certificates(identity)?;
        let root = webpki::anchor_from_trusted_cert(&root).map_err(invalid)?;
        // A copy that has lost its tag would make keys that revocations miss.
        let has_tag = |(holder, serial): (Caller, Serial)| serial.listed_as == self.listed_as(&holder.name);
        Ok(root.subject_public_key_info.ends_with(self.key.public_key_raw())
            && Caller::of_certificate(&own).is_some_and(has_tag))
    }

    /// What revocations call the keys that this makes for `name`.
    fn listed_as(&self, name: &str) -> String {
        listed_as(name, self.tag.as_deref())
    }

    /// A new identity, as the contents of its file.
    pub fn issue(&self, holder: &Caller) -> Result<String, KeyError> {
        self.reissue(holder, 0)
    }

    /// The same, for a holder whose keys before `generation` are revoked.
    pub fn reissue(&self, holder: &Caller, generation: Generation) -> Result<String, KeyError> {
        let name = &*holder.name;
        let reserved = !holder.is_operator() && [OPERATOR, AUTHORITY].contains(&name);
        if reserved || !name.chars().all(|c| c.is_ascii_alphanumeric() || c == '-') {
            return Err(KeyError::Name(name.into()));
        }
        holder.server_name()?;

        let mut own = CertificateParams::default();
        own.distinguished_name.push(DnType::CommonName, "Flotilla cluster authority");
        own.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let root = own.self_signed(&self.key).map_err(invalid)?;

        let key = KeyPair::generate_for(&PKCS_ED25519).map_err(invalid)?;
        let mut names = vec![holder.subject()];
        names.extend((generation > 0).then(|| format!("{generation}{GENERATION_SUFFIX}")));
        names.extend(self.tag.iter().map(|tag| format!("{tag}{TAG_SUFFIX}")));
        let mut params = CertificateParams::new(names).map_err(invalid)?;
        params.distinguished_name.push(DnType::CommonName, name);
        let certificate = params.signed_by(&key, &Issuer::from_params(&own, &self.key)).map_err(invalid)?;
        Ok([key.serialize_pem(), certificate.pem(), root.pem()].concat())
    }
}

/// Makes sure that `dir` holds `operator.pem`, and `<name>.pem` for each node, readable only by their owner.
/// Keys that exist are kept, and new ones are signed by the same `authority.pem`. That is made only if there are none.
pub fn write_keys(dir: &Path, cluster: &Cluster) -> Result<(), KeyError> {
    let holders = cluster.nodes.iter().map(Caller::node).chain([Caller::operator()]);
    write_missing(dir, holders.collect(), &Revocations::default(), Authority::generate)
}

/// The same for these `holders`, with keys that `revoked` does not touch. A new authority has a tag.
pub fn write_keys_after(dir: &Path, holders: Vec<Caller>, revoked: &Revocations) -> Result<(), KeyError> {
    write_missing(dir, holders, revoked, Authority::tagged)
}

fn write_missing(
    dir: &Path,
    holders: Vec<Caller>,
    revoked: &Revocations,
    new_authority: fn() -> Result<Authority, KeyError>,
) -> Result<(), KeyError> {
    let (kept, missing): (Vec<_>, Vec<_>) =
        holders.into_iter().partition(|holder| path_of(dir, &holder.name).exists());
    let Some(newcomer) = missing.first() else { return Ok(()) };
    let authority_path = path_of(dir, AUTHORITY);
    if !authority_path.exists() && kept.is_empty() {
        fs::create_dir_all(dir).map_err(file_error(dir))?;
        create(dir, AUTHORITY, &new_authority()?.to_pem())?;
    }
    let authority = Authority::load(dir, kept.iter().map(|holder| &*holder.name), &newcomer.name)?;
    for holder in &missing {
        let generation = revoked.least(&authority.listed_as(&holder.name));
        create(dir, &holder.name, &authority.reissue(holder, generation)?)?;
    }
    fs::File::open(dir).and_then(|dir| dir.sync_all()).map_err(file_error(dir))
}

fn path_of(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{name}.pem"))
}

fn file_error(path: &Path) -> impl Fn(io::Error) -> KeyError {
    move |cause| KeyError::File { path: path.into(), cause }
}

fn read(dir: &Path, name: &str) -> Result<String, KeyError> {
    let path = path_of(dir, name);
    fs::read_to_string(&path).map_err(file_error(&path))
}

/// The file appears whole or not at all, and only its owner can read it.
fn create(dir: &Path, name: &str, contents: &str) -> Result<(), KeyError> {
    let path = path_of(dir, name);
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path).map(drop).map_err(io::Error::from)
    };
    write().map_err(file_error(&path))
}

/// An identity's own certificate, and its authority's.
fn certificates(pem: &str) -> Result<[CertificateDer<'static>; 2], KeyError> {
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    certificates.map_err(invalid)?.try_into().map_err(|_| invalid("an identity has exactly two certificates"))
}

/// What one node, or the operator, needs to prove who it is and to recognise the rest of its cluster.
#[derive(Clone)]
pub struct Identity {
    pub(crate) holder: Caller,
    serial: Serial,
    /// The hash of its private key.
    seed: [u8; 32],
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

impl Identity {
    /// Loads what [`write_keys`] wrote for a node's name or for [`OPERATOR`].
    pub fn load(dir: &Path, name: &str) -> Result<Self, KeyError> {
        Self::from_pem(&read(dir, name)?)
    }

    /// A secret for another purpose, which changes when this key is replaced.
    pub fn derive(&self, purpose: &'static str) -> [u8; 32] {
        codec::digest(purpose, &self.seed).0
    }

    pub fn is_among(&self, revocations: &Revocations) -> bool {
        self.serial.is_among(revocations)
    }

    /// What revocations call the keys that this one's authority makes for `name`.
    pub fn listed_as(&self, name: &str) -> String {
        listed_as(name, self.serial.listed_as.split_once('@').map(|(_, tag)| tag))
    }

    /// Makes it connect only with those that have the same parameters.
    pub fn with_params(self, params: &Params) -> Self {
        self.speaking(&format!("{:x}", RecordHeader::genesis(params).hash()), VERSIONS)
    }

    pub(crate) fn speaking(mut self, network: &str, versions: RangeInclusive<u16>) -> Self {
        let protocols = handshake::protocols(network, versions);
        Arc::make_mut(&mut self.client).alpn_protocols = protocols.clone();
        Arc::make_mut(&mut self.server).alpn_protocols = protocols;
        self
    }

    pub fn from_pem(pem: &str) -> Result<Self, KeyError> {
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(invalid)?;
        let ([own, root], seed) = (certificates(pem)?, codec::hash_bytes(key.secret_der()).0);
        let (holder, serial) =
            Caller::of_certificate(&own).ok_or_else(|| invalid("it does not name a Flotilla node"))?;

        let mut roots = RootCertStore::empty();
        roots.add(root).map_err(invalid)?;
        let roots = Arc::new(roots);
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, which this traffic does not need"
        )]
        let provider = Arc::new(rustls::crypto::CryptoProvider {
            cipher_suites: vec![rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![rustls::crypto::ring::kx_group::X25519],
            ..rustls::crypto::ring::default_provider()
        });
        let callers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .map_err(invalid)?
            .with_client_cert_verifier(callers.build().map_err(invalid)?)
            .with_single_cert(vec![own.clone()], key.clone_key())
            .map_err(invalid)?;
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .map_err(invalid)?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![own], key)
            .map_err(invalid)?;
        Ok(Self { holder, serial, seed, client: client.into(), server: server.into() }.speaking("", VERSIONS))
    }
}
