//! Whom the client trusts, and who it says it is.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use hyper::header::HeaderValue;
use tokio_rustls::rustls::{
    ClientConfig, RootCertStore, crypto,
    pki_types::{CertificateDer, pem::PemObject},
};

use crate::{Error, Result};

const REREAD_AFTER: Duration = Duration::from_secs(1);

/// Trusts the authorities in a PEM file, or else the system's.
pub(crate) fn trusting(file: Option<&Path>) -> Result<ClientConfig> {
    let authorities = match file {
        Some(file) => CertificateDer::pem_file_iter(file)
            .and_then(Iterator::collect)
            .map_err(|error| Error::invalid(format!("cannot read {}: {error}", file.display())))?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    if roots.is_empty() {
        let source = file.map_or("the system".into(), Path::to_string_lossy);
        return Err(Error::invalid(format!("{source} holds no authority's certificate: give the cluster's ca.crt")));
    }
    let config = ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
    let config = config.with_safe_default_protocol_versions().map_err(Error::invalid)?;
    Ok(config.with_root_certificates(roots).with_no_client_auth())
}

#[derive(Clone)]
pub(crate) enum TokenSource {
    Text(String),
    File(PathBuf),
}

impl TokenSource {
    fn read(&self) -> Result<HeaderValue> {
        let text = match self {
            Self::Text(text) => text,
            Self::File(file) => &std::fs::read_to_string(file)
                .map_err(|error| Error::invalid(format!("cannot read {}: {error}", file.display())))?,
        };
        let header = HeaderValue::try_from(format!("Bearer {}", text.trim())).ok();
        let mut header = header
            .filter(|_| !text.trim().is_empty() && text.is_ascii())
            .ok_or_else(|| Error::invalid(format!("{}an access token must be one line of ASCII text", self.place())))?;
        header.set_sensitive(true);
        Ok(header)
    }

    fn place(&self) -> String {
        match self {
            Self::Text(_) => String::new(),
            Self::File(file) => format!("{}: ", file.display()),
        }
    }
}

pub(crate) struct AccessToken {
    source: TokenSource,
    last_read: Mutex<(Instant, HeaderValue)>,
}

impl AccessToken {
    pub fn new(source: TokenSource) -> Result<Self> {
        Ok(Self { last_read: Mutex::new((Instant::now(), source.read()?)), source })
    }

    pub fn header(&self) -> HeaderValue {
        let mut last_read = self.last_read.lock().unwrap();
        // A file that cannot be read is probably being replaced.
        if last_read.0.elapsed() >= REREAD_AFTER
            && let Ok(header) = self.source.read()
        {
            *last_read = (Instant::now(), header);
        }
        last_read.1.clone()
    }
}
