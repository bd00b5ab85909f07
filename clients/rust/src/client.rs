//! The handle on a cluster.

use std::{fmt, path::PathBuf, sync::Arc, time::Duration};

use hyper::http::uri::Authority;
use tokio::runtime::Handle;

use crate::{
    Channel, Error, ErrorKind, Log, Result, api,
    call::{Guard, unique_id},
    credentials::{AccessToken, TokenSource, trusting},
    handles::Handles,
    log::Target,
    nodes::Nodes,
    router::Router,
    rustls::ClientConfig,
    terms::Terms,
};

/// A handle on one cluster. Clone it and share it: all its logs, writers and readers use one node, and one spare.
///
/// The connections close once the client, and all that was made from it, has been dropped.
#[derive(Clone)]
pub struct Client {
    router: Arc<Router>,
    pub(crate) handles: Arc<Handles>,
    terms: Arc<Terms>,
}

/// The settings of a [`Client`].
#[derive(Clone)]
#[must_use]
pub struct ClientBuilder {
    endpoints: String,
    in_order: bool,
    timeout: Option<Duration>,
    ca_file: Option<PathBuf>,
    tls: Option<ClientConfig>,
    token: Option<TokenSource>,
}

impl ClientBuilder {
    /// Sets how long a call retries before it fails with [`ErrorKind::Unknown`]. The default is 30 seconds.
    pub fn timeout(self, timeout: impl Into<Option<Duration>>) -> Self {
        Self { timeout: timeout.into(), ..self }
    }

    /// Uses TLS, and trusts the authorities in this PEM file, which is the cluster's `ca.crt`.
    pub fn ca_file(self, path: impl Into<PathBuf>) -> Self {
        Self { ca_file: Some(path.into()), tls: None, ..self }
    }

    /// Uses TLS with these settings, in place of [`ca_file`](Self::ca_file).
    pub fn tls(self, config: ClientConfig) -> Self {
        Self { tls: Some(config), ca_file: None, ..self }
    }

    /// Shows an access token with every call. It is never sent in the clear: without other settings, the client uses
    /// TLS and trusts the system's authorities.
    pub fn access_token(self, text: impl Into<String>) -> Self {
        Self { token: Some(TokenSource::Text(text.into())), ..self }
    }

    /// Like [`access_token`](Self::access_token), for a file that is read again as it changes. Put a new token for the
    /// same principal there a second or more before the old one lapses, and writers and readers carry on.
    pub fn access_token_file(self, path: impl Into<PathBuf>) -> Self {
        Self { token: Some(TokenSource::File(path.into())), ..self }
    }

    /// Tries the endpoints in the order given. Use it when the first ones are nearer.
    // The gain was not measured. It is off, or a fleet with one list would all use its first node.
    // See journal/spare-connection.md.
    pub fn in_order(self) -> Self {
        Self { in_order: true, ..self }
    }

    /// Checks the settings and makes the client, whose tasks run on the current tokio runtime. The first call connects.
    pub fn build(self) -> Result<Client> {
        let mut endpoints = self.endpoints.split(',').map(endpoint).collect::<Result<Vec<_>>>()?;
        if !self.in_order {
            fastrand::Rng::with_seed(unique_id()).shuffle(&mut endpoints);
        }
        let token = self.token.map(AccessToken::new).transpose()?.map(Arc::new);
        let tls = match self.tls {
            None if self.ca_file.is_some() || token.is_some() => Some(trusting(self.ca_file.as_deref())?),
            given => given,
        };
        let tls = tls.map(|mut config| {
            config.alpn_protocols = vec![b"h2".into()];
            Arc::new(config).into()
        });
        let runtime = Handle::try_current().map_err(Error::invalid)?;
        let router = Router::new(Nodes::new(endpoints, tls, token), runtime, self.timeout);
        Ok(Client { router: Arc::new(router), handles: Arc::default(), terms: Arc::default() })
    }
}

fn endpoint(text: &str) -> Result<Authority> {
    let parsed = text.trim().parse::<Authority>().ok();
    parsed
        .filter(|endpoint| endpoint.port().is_some() && !endpoint.host().is_empty() && !text.contains('@'))
        .ok_or_else(|| Error::invalid(format!("an endpoint is a node's host:port, and not {text:?}")))
}

impl Client {
    /// A client with the default settings, and so without TLS. See [`Client::builder`].
    pub fn new(endpoints: &str) -> Result<Self> {
        Self::builder(endpoints).build()
    }

    /// Begins a client for the `host:port` of some nodes, separated by commas. It never uses any others.
    pub fn builder(endpoints: &str) -> ClientBuilder {
        let timeout = Some(Duration::from_secs(30));
        ClientBuilder { endpoints: endpoints.into(), in_order: false, timeout, ca_file: None, tls: None, token: None }
    }

    /// The handle on a log, the same one each time. It does not check that the log exists.
    pub fn log(&self, name: &str) -> Log {
        self.handles.get(name, 0, || {
            let (router, terms, handles) = (self.router.clone(), self.terms.clone(), Arc::downgrade(&self.handles));
            let (append_budget, read_budget) = Default::default();
            Log::of(Arc::new(Target { router, name: name.into(), append_budget, read_budget, terms, handles }), 0)
        })
    }

    /// Creates a log with three replicas, and returns it once it takes appends.
    pub async fn create_log(&self, name: &str) -> Result<Log> {
        self.create_log_with(name, api::Layout::default(), false).await
    }

    /// Creates a log with this layout. A single replica is [`ErrorKind::Unconfirmed`], unless it is `confirmed`.
    pub async fn create_log_with(&self, name: &str, layout: api::Layout, confirmed: bool) -> Result<Log> {
        let request_id = unique_id();
        let send = |node: Channel, Guard { attempt, .. }| {
            let (log, layout) = (name.into(), Some(layout.clone()));
            let request = api::CreateLogRequest { log, layout, request_id, confirmed, attempt, ..Default::default() };
            async move { node.admin().create_log(request).await }
        };
        self.router.change(None, send).await?;
        Ok(self.log(name))
    }

    /// Deletes a log and all its entries, if it exists. Calling this is the confirmation.
    pub async fn delete_log(&self, name: &str) -> Result<()> {
        let request_id = unique_id();
        let send = |node: Channel, Guard { attempt, .. }| async move {
            let log = name.into();
            let request = api::DeleteLogRequest { log, request_id, confirmed: true, attempt, ..Default::default() };
            node.admin().delete_log(request).await
        };
        match self.router.change(None, send).await {
            Err(error) if error.kind() != ErrorKind::NoSuchLog => Err(error),
            _ => Ok(()),
        }
    }

    /// The cluster's logs.
    pub async fn list_logs(&self) -> Result<Vec<api::LogSummary>> {
        let request = api::ListLogsRequest::default;
        Ok(self.call(|node| async move { node.admin().list_logs(request()).await }).await?.logs)
    }

    /// The cluster's health, as one node sees it.
    pub async fn status(&self) -> Result<api::StatusResponse> {
        self.call(|node| async move { node.admin().status(api::StatusRequest::default()).await }).await
    }

    /// Makes any other call of the [`api`], with the client's credentials, retries and timeout.
    /// The request must be safe to repeat.
    ///
    /// ```no_run
    /// # async fn example(client: switchyard_client::Client) -> switchyard_client::Result<()> {
    /// use switchyard_client::api::{GetRedundancyRequest, admin_client::AdminClient};
    ///
    /// let ask = |node| async { AdminClient::new(node).get_redundancy(GetRedundancyRequest::default()).await };
    /// println!("{} bytes are left to repair", client.call(ask).await?.bytes_left);
    /// # Ok(()) }
    /// ```
    pub async fn call<T, F>(&self, attempt: impl FnMut(Channel) -> F) -> Result<T>
    where
        F: Future<Output = Result<tonic::Response<T>, tonic::Status>>,
    {
        self.router.call(attempt).await
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Client").field(&self.router.nodes.endpoints).finish()
    }
}

impl fmt::Debug for ClientBuilder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ClientBuilder").field("endpoints", &self.endpoints).finish_non_exhaustive()
    }
}
