//! The client's way to one node.

use std::{
    fmt, io,
    pin::pin,
    sync::{Arc, Mutex, OnceLock},
    task::{Context, Poll},
    time::Duration,
};

use hyper::{
    Request, Response, Uri,
    body::Incoming,
    client::conn::http2,
    header::AUTHORIZATION,
    http::uri::{Authority, Scheme},
};
use hyper_util::rt::TokioIo;
use tokio::{
    net::{TcpStream, lookup_host},
    select,
    sync::{Notify, mpsc, watch},
    time::{Instant, sleep_until, timeout_at},
};
use tokio_rustls::rustls::{self, pki_types::ServerName};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::{
    either::Either,
    sync::{CancellationToken, DropGuard},
};
use tonic::{
    Streaming,
    body::Body,
    codegen::{BoxFuture, Service},
};

use crate::{
    Error, Result,
    api::{self, admin_client::AdminClient, error::Code, log_client::LogClient},
    nodes::Nodes,
    turn::Turn,
};

/// How long a node may owe a response before the client asks its spare. Keepalives come each second.
pub(crate) const SILENCE: Duration = Duration::from_millis(1500);
/// How much longer a call waits for a node that answers only other calls.
pub(crate) const STALL: Duration = Duration::from_secs(4);

pub(crate) const SILENT: &str = "the node is silent";
pub(crate) const STALLED: &str = "the node is alive but makes no progress";

/// This bounds the memory of a reader that is behind.
const STREAM_WINDOW: u32 = 8 << 20;
/// This is the most that HTTP/2 allows, so that readers which nobody polls do not hold up the other calls.
const CONNECTION_WINDOW: u32 = i32::MAX as u32;
const MAX_RESPONSE_BYTES: usize = 64 << 20;

/// One connection to one node, for a stub of [`api`]. See [`Client::call`](crate::Client::call).
//
// Tonic's own channel would reconnect behind the router's back, and cannot be closed while a frozen node holds a call.
#[derive(Clone)]
pub struct Channel {
    sender: http2::SendRequest<Body>,
    pub(crate) nodes: Arc<Nodes>,
    node: usize,
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Incoming>;
    type Error = hyper::Error;
    type Future = BoxFuture<Self::Response, Self::Error>;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<hyper::Result<()>> {
        self.sender.poll_ready(cx)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        let mut uri = request.uri().clone().into_parts();
        uri.scheme = Some(if self.nodes.tls.is_some() { Scheme::HTTPS } else { Scheme::HTTP });
        uri.authority = Some(self.nodes.endpoints[self.node].clone());
        *request.uri_mut() = Uri::from_parts(uri).expect("a stub's request has a path");
        if let Some(token) = &self.nodes.token {
            request.headers_mut().insert(AUTHORIZATION, token.header());
        }
        Box::pin(self.sender.send_request(request))
    }
}

impl fmt::Debug for Channel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Channel").field(&self.nodes.endpoints[self.node]).finish()
    }
}

/// Runs a connection's tasks until the token is cancelled, which therefore closes the socket.
#[derive(Clone, Default)]
struct Tasks(CancellationToken);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Tasks {
    fn execute(&self, task: F) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(task));
    }
}

/// A reason to leave a node if another does better. It lapses unless the calls go on reporting it.
#[derive(Clone)]
pub(crate) struct Suspicion {
    /// The endpoints that a node which is cut off has named. There is no list if the node is silent.
    pub cut_off: Option<Vec<String>>,
    pub reported: Instant,
}

#[derive(Clone, Copy, Default)]
struct Hearing {
    responses: u64,
    /// When a call first waited, since the last response.
    owed_since: Option<Instant>,
}

pub(crate) struct Connection {
    pub node: usize,
    pub channel: Channel,
    pub suspicion: watch::Sender<Option<Suspicion>>,
    hearing: Mutex<Hearing>,
    /// It is set while the router waits to make a spare, and a call whose answer is overdue ends that wait.
    turn: Mutex<Option<Turn>>,
    overdue: Notify,
    /// Each call in [`Connection::answer`] holds a clone.
    answers_owed: Arc<()>,
    why_left: OnceLock<Error>,
    left: CancellationToken,
    tasks: DropGuard,
}

impl Connection {
    /// Fails with `Unauthenticated` only if the client refuses the node's certificate.
    pub async fn open(nodes: &Arc<Nodes>, node: usize) -> Result<Self> {
        let socket = dial(nodes, node).await.map_err(|error| match error.get_ref().and_then(|e| e.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => Error::new(Code::Unauthenticated, error),
            _ => Error::unknown(format!("cannot connect: {error}")),
        })?;
        let tasks = Tasks::default();
        let (guard, left) = (tasks.0.clone().drop_guard(), tasks.0.child_token());
        let (sender, running) = http2::Builder::new(tasks.clone())
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .handshake(TokioIo::new(socket))
            .await
            .map_err(Error::unknown)?;
        let broken = left.clone();
        hyper::rt::Executor::execute(&tasks, async move {
            let _ = running.await; // The calls learn why.
            broken.cancel();
        });
        Ok(Self {
            node,
            channel: Channel { sender, nodes: nodes.clone(), node },
            suspicion: watch::Sender::new(None),
            hearing: Mutex::default(),
            turn: Mutex::default(),
            overdue: Notify::new(),
            answers_owed: Arc::default(),
            why_left: OnceLock::new(),
            left,
            tasks: guard,
        })
    }

    /// Is [`Self::response`] for one that the node has no reason to put off. If that is overdue, so is the turn.
    pub async fn answer<T>(&self, owed_after: Duration, answer: impl Future<Output = Result<T>>) -> Result<T> {
        let (mut answer, began) = (pin!(self.response(owed_after, answer)), Instant::now());
        let _owed = self.answers_owed.clone();
        let early = self.turn.lock().unwrap().as_ref().and_then(|turn| turn.early(began));
        let answer = select! {
            biased;
            answer = &mut answer => answer,
            () = async { sleep_until(early.unwrap_or(began)).await }, if early.is_some() => {
                self.overdue.notify_waiters();
                answer.await
            }
        };
        if let Some(turn) = &mut *self.turn.lock().unwrap() {
            turn.answered(began);
        }
        answer
    }

    pub fn owes_answer(&self) -> bool {
        Arc::strong_count(&self.answers_owed) > 1
    }

    /// Waits until a [`Turn`] is due, or an answer is overdue.
    pub async fn await_turn(&self, opens: Instant, due: Instant) {
        let overdue = self.overdue.notified();
        *self.turn.lock().unwrap() = Some(Turn::new(opens, due));
        let _ = timeout_at(due, overdue).await;
        *self.turn.lock().unwrap() = None;
    }

    /// Waits for a response, until the client leaves the node. If the node is silent for long, the router is told.
    ///
    /// A call that is dropped leaves its wait to the next one, or short deadlines would keep a client on a silent node.
    pub async fn response<T>(&self, owed_after: Duration, response: impl Future<Output = Result<T>>) -> Result<T> {
        let (mut response, began) = (pin!(response), Instant::now());
        let (mut heard, mut due) = {
            let mut hearing = self.hearing.lock().unwrap();
            (hearing.responses, *hearing.owed_since.get_or_insert(began) + owed_after)
        };
        loop {
            select! {
                biased;
                response = &mut response => {
                    if response.as_ref().is_err_and(|error| error.code() != Code::Unknown) {
                        self.hear(None);
                    }
                    return response;
                }
                why = self.left() => return Err(why),
                () = sleep_until(due) => {}
            }
            let responses = self.responses();
            if responses == heard {
                self.suspect(None);
            } else if began.elapsed() >= owed_after + STALL {
                return Err(Error::unknown(STALLED));
            }
            (heard, due) = (responses, Instant::now() + SILENCE);
        }
    }

    /// Notes a response from the node, and what that says of the cluster.
    pub fn hear(&self, routing: Option<api::Routing>) {
        let mut hearing = self.hearing.lock().unwrap();
        *hearing = Hearing { responses: hearing.responses + 1, owed_since: None };
        drop(hearing);
        self.suspicion.send_if_modified(|suspicion| suspicion.take_if(|s| s.cut_off.is_none()).is_some());
        match routing {
            Some(routing) if routing.leave => self.suspect(Some(routing.endpoints)),
            Some(routing) => self.channel.nodes.note_up(&routing.endpoints),
            None => {}
        }
    }

    pub fn endpoint(&self) -> &Authority {
        &self.channel.nodes.endpoints[self.node]
    }

    pub fn responses(&self) -> u64 {
        self.hearing.lock().unwrap().responses
    }

    fn suspect(&self, cut_off: Option<Vec<String>>) {
        self.suspicion.send_replace(Some(Suspicion { cut_off, reported: Instant::now() }));
    }

    /// Ends the calls that wait for the node, and has the router move. Returns whether that is news.
    pub fn leave(&self, why: Error) -> bool {
        let news = self.why_left.set(why).is_ok();
        self.left.cancel();
        news
    }

    pub fn is_left(&self) -> bool {
        self.left.is_cancelled()
    }

    /// Waits until the client has left the node, and says why.
    pub async fn left(&self) -> Error {
        self.left.cancelled().await;
        self.why_left.get().cloned().unwrap_or_else(|| Error::unknown("the connection broke"))
    }

    pub fn close(&self) {
        self.tasks.token().cancel();
    }
}

impl Channel {
    pub(crate) fn log(&self) -> LogClient<Self> {
        LogClient::new(self.clone()).max_decoding_message_size(MAX_RESPONSE_BYTES)
    }

    pub(crate) fn admin(&self) -> AdminClient<Self> {
        AdminClient::new(self.clone()).max_decoding_message_size(MAX_RESPONSE_BYTES)
    }
}

async fn dial(nodes: &Nodes, node: usize) -> io::Result<Either<TcpStream, tokio_rustls::client::TlsStream<TcpStream>>> {
    let endpoint = &nodes.endpoints[node];
    let mut addresses: Vec<_> = lookup_host(endpoint.as_str()).await?.collect();
    fastrand::shuffle(&mut addresses); // A dead address must not take the time of every attempt.
    let socket = TcpStream::connect(&*addresses).await?;
    socket.set_nodelay(true)?;
    let Some(tls) = &nodes.tls else { return Ok(Either::Left(socket)) };
    let host = endpoint.host().trim_matches(['[', ']', '.']).to_owned();
    Ok(Either::Right(tls.connect(ServerName::try_from(host).map_err(io::Error::other)?, socket).await?))
}

/// A call of `WatchNode`, with which every connection begins. On a spare it stays open.
pub(crate) struct Watch {
    question: api::WatchNodeRequest,
    questions: mpsc::Sender<api::WatchNodeRequest>,
    answers: Streaming<api::WatchNodeResponse>,
    nodes: Arc<Nodes>,
    /// What the node last said.
    pub said: api::WatchNodeResponse,
}

impl Watch {
    /// Asks a connection's node to watch the node of this name, and waits for its first response.
    pub async fn begin(connection: &Connection, watched: &str) -> Result<Self> {
        let question = api::WatchNodeRequest { node: watched.into(), ..Default::default() };
        let (questions, requests) = mpsc::channel(1);
        let _ = questions.try_send(question.clone());
        let answers = connection.channel.log().watch_node(ReceiverStream::new(requests)).await?.into_inner();
        let nodes = connection.channel.nodes.clone();
        let mut watch = Self { question, questions, answers, nodes, said: Default::default() };
        watch.listen().await?;
        watch.nodes.introduce(connection.node, &watch.said);
        Ok(watch)
    }

    /// Has the node respond again.
    pub fn ask(&self) {
        let _ = self.questions.try_send(self.question.clone()); // One question that waits is enough.
    }

    /// Waits for the next response. It is cancel safe.
    pub async fn listen(&mut self) -> Result<()> {
        self.said = self.answers.message().await?.ok_or_else(|| Error::unknown("the node ended the stream"))?;
        self.nodes.note_up(&self.said.endpoints);
        self.nodes.set_spread(Duration::from_millis(self.said.spread_ms.into()));
        Ok(())
    }

    /// Waits until the node says that the watched one is lost. It is cancel safe.
    pub async fn told_to_leave(&mut self) -> Result<()> {
        while !self.said.leave {
            self.listen().await?;
        }
        Ok(())
    }
}
