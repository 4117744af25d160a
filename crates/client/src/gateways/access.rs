//! Reaching a gateway through its proxy: whose certificates count, and a password that goes nowhere but to that proxy.

use std::{fmt, io, net::IpAddr, path::Path};

use reqwest::Url;
use rustls::{ClientConfig, RootCertStore};
use rustls_native_certs::{CertificateResult, load_certs_from_paths, load_native_certs};

/// The certificate authorities that a client trusts.
#[derive(Clone)]
pub struct Authorities(RootCertStore);

impl Authorities {
    /// Those in a PEM file.
    pub fn read(file: impl AsRef<Path>) -> Result<Self, String> {
        let found = load_certs_from_paths(Some(file.as_ref()), None);
        found.errors.first().map_or(Ok(()), |error| Err(error.to_string()))?;
        Some(Self::of(found))
            .filter(|it| !it.0.is_empty())
            .ok_or("it holds no certificate in PEM form".into())
    }

    pub(super) fn of_this_machine() -> Self {
        Self::of(load_native_certs())
    }

    fn of(found: CertificateResult) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(found.certs);
        Self(roots)
    }

    #[allow(
        deprecated,
        reason = "ring has no post-quantum exchange, but reqwest needs it for our other clients"
    )]
    pub(super) fn into_tls(self) -> ClientConfig {
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("ring has them")
            .with_root_certificates(self.0)
            .with_no_client_auth()
    }
}

/// Checks a gateway's URL as a person gave it. The error never quotes it.
pub fn check_url(text: &str) -> Result<String, &'static str> {
    // A `/`, `?` or `#` in a password ends the host, which would send the rest to a stranger.
    let is_whole = |url: &Url| !url.path().contains('@') && url.query().or(url.fragment()).is_none();
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https") && is_whole(url));
    let url = url.ok_or(
        "expected http://host:port or https://name:password@host. In a password, write / ? # , % as %2F %3F %23 %2C %25",
    )?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    if url.password().is_some() && url.scheme() == "http" && !is_local {
        return Err("http:// would show the password to the network; use https://");
    }
    Ok(url.into())
}

/// A gateway's URL. It prints without its name and password.
#[derive(Clone)]
pub(super) struct Location {
    pub(super) public: String,
    whole: String,
}

impl Location {
    pub(super) fn new(url: impl AsRef<str>) -> Self {
        let whole = url.as_ref().trim_end_matches('/');
        let parts = whole.split_once("://").zip(whole.rsplit_once('@'));
        let public = parts.map_or(whole.into(), |((scheme, _), (_, host))| format!("{scheme}://{host}"));
        Self { public, whole: whole.into() }
    }

    pub(super) fn has_tls(&self) -> bool {
        self.public.starts_with("https:")
    }

    pub(super) fn is_guarded(&self) -> bool {
        self.has_tls() || self.public != self.whole
    }

    /// Only for `reqwest`, which moves the password into a header that it never prints.
    pub(super) fn endpoint(&self, path: impl fmt::Display) -> String {
        format!("{}/v1/{path}", self.whole)
    }
}

impl fmt::Debug for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.public.fmt(f)
    }
}

/// Why the certificate was rejected, if that is what went wrong.
pub(super) fn certificate_problem(error: &(dyn std::error::Error + 'static)) -> Option<String> {
    if let Some(rustls::Error::InvalidCertificate(problem)) = error.downcast_ref() {
        return Some(match problem.to_string() {
            // A trusted authority may only have the issuer's name, and then the signature is what fails.
            it if it.contains("UnknownIssuer") || it.contains("Signature") => {
                "no trusted authority has signed it. `--ca` names a private one".into()
            }
            it if it.contains("CaUsedAsEndEntity") => {
                "it is an authority's, and a server's needs CA:FALSE".into()
            }
            other => other,
        });
    }
    // An I/O error does not give what it wraps as its source.
    let wrapped = error.downcast_ref().and_then(io::Error::get_ref);
    certificate_problem(wrapped.map(|it| it as _).or(error.source())?)
}
