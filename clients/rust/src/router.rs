//! Decides which node a client's calls go to.
//!
//! A timeout cannot tell a dead node from a busy cluster, but the other nodes can. So the client keeps an idle spare
//! connection to a second node, which says when the first is lost. There is one way to move: the spare becomes the
//! active connection. The timeouts here are only for the faults that no other node can see.

use std::{collections::HashSet, future::pending, sync::Arc, time::Duration};

use tokio::{
    runtime::Handle,
    select,
    sync::{Notify, Semaphore, SemaphorePermit, watch},
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Error, Result,
    api::{WatchNodeResponse, error::Code},
    connection::{Connection, SILENCE, SILENT, STALL, Watch},
    nodes::{BACKLOG_SHARE, Nodes},
    retry::{Budget, jitter},
};

/// How long a silent node still has once the spare has answered.
const GRACE: Duration = Duration::from_millis(500);
/// How long the spare has to answer, before the client tries other nodes. A large fleet adds a random wait.
const SPARE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SEARCH_SPREAD: Duration = Duration::from_secs(6);
/// The least time after a move before the old connection is closed, or a new spare is made.
const LINGER: Duration = Duration::from_millis(100);
const MAX_SPARE_PAUSE: Duration = Duration::from_secs(10);
const MAX_BACKLOG_WAIT: Duration = Duration::from_secs(60);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONNECT_PAUSE: Duration = Duration::from_secs(1);
/// A long connection attempt that is still silent after this has other nodes tried beside it.
const OVERDUE_AFTER: Duration = Duration::from_millis(2500);
/// After so many failed attempts, it is likelier that the whole cluster is down than that each of those nodes is.
const WIDE_ATTEMPTS: u32 = 3;
/// In a large fleet, an attempt for a spare has up to this much longer, since the handshakes queue.
const MAX_HANDSHAKE_QUEUE: Duration = Duration::from_secs(3);
/// This leaves some of the 4,096 that a node allows for the other calls.
const MAX_STREAMS: usize = 4000;

const LOST: &str = "the other nodes have lost the node, or it is stopping";
/// This begins the remedy in a node's error, if no node will serve until an operator acts.
const NEEDS_OPERATOR: &str = "an operator is needed: ";
const CUT_OFF: &str = "the node is starting, or is cut off from the others";

/// The calls' side of the router. Dropping it closes the connections.
pub(crate) struct Router {
    pub nodes: Arc<Nodes>,
    pub runtime: Handle,
    pub timeout: Option<Duration>,
    /// For the calls that are neither appends nor reads.
    pub budget: Budget,
    route: Arc<Route>,
    streams: Semaphore,
    _steering: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Route {
    /// Its receivers are the calls that wait for a connection. An error is only for those that wait when it is sent.
    active: watch::Sender<Option<Result<Arc<Connection>>>>,
    wanted: Notify,
}

impl Router {
    pub fn new(nodes: Nodes, runtime: Handle, timeout: Option<Duration>) -> Self {
        let (nodes, route) = (Arc::new(nodes), Arc::<Route>::default());
        let steering = Steering {
            nodes: nodes.clone(),
            route: route.clone(),
            spare: None,
            no_spare_until: Instant::now(),
            outage: None,
            untrusted: Some(HashSet::new()),
        };
        let _steering = AbortOnDropHandle::new(runtime.spawn(steering.run()));
        let streams = Semaphore::new(MAX_STREAMS);
        Self { nodes, runtime, timeout, budget: Budget::default(), route, streams, _steering }
    }

    /// Returns the active connection, and waits if there is none. An attempt outlives a caller that gives up.
    pub async fn acquire(&self) -> Result<Arc<Connection>> {
        let (mut active, mut waited) = (self.route.active.subscribe(), false);
        loop {
            match &*active.borrow_and_update() {
                Some(Ok(connection)) if !connection.is_left() => return Ok(connection.clone()),
                Some(Err(error)) if waited => return Err(error.clone()),
                _ => self.route.wanted.notify_one(),
            }
            waited = active.changed().await.is_ok();
        }
    }

    /// Counts a read or a writer's stream. One beyond what a node allows a connection would wait without a word.
    pub fn stream(&self) -> Result<SemaphorePermit<'_>> {
        self.streams.try_acquire().map_err(|_| {
            Error::invalid(format!("a client has at most {MAX_STREAMS} reads and writers open: use another client"))
        })
    }

    /// Bounds some work by the client's timeout.
    pub async fn in_time<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let Some(limit) = self.timeout else { return work.await };
        let began = Instant::now();
        timeout(limit, work).await.unwrap_or_else(|_| Err(self.gave_up(began)))
    }

    pub fn gave_up(&self, began: Instant) -> Error {
        let hint = self.nodes.failure_since(began).map(|failure| match failure.find(NEEDS_OPERATOR) {
            Some(at) => format!("; {}", failure[at..].split("; before that at ").next().unwrap_or_default()),
            None => format!("; the last failure was at {failure}"),
        });
        Error::unknown(format!("no answer in time{}", hint.unwrap_or_default()))
    }
}

/// A connection whose node has answered.
struct Link {
    connection: Connection,
    /// There is none if the node answered with an error, which the calls will get for themselves.
    watch: Option<Watch>,
}

/// The router's task.
struct Steering {
    nodes: Arc<Nodes>,
    route: Arc<Route>,
    spare: Option<(Connection, Watch)>,
    /// This leaves the nodes' handshakes to the clients that have no connection at all.
    no_spare_until: Instant,
    outage: Option<Outage>,
    /// The nodes whose certificates were refused, until any node's has been accepted.
    untrusted: Option<HashSet<usize>>,
}

#[derive(Clone, Copy)]
struct Outage {
    began: Instant,
    last_attempt: Instant,
    attempts: u32,
}

impl Steering {
    async fn run(mut self) {
        loop {
            let Link { connection, watch } = match self.spare.take() {
                Some((connection, watch)) => Link { connection, watch: Some(watch) },
                None => {
                    let link = self.connect().await;
                    let backlog = link.watch.as_ref().map_or(0, |watch| watch.said.handshake_backlog_ms);
                    self.no_spare_until = Instant::now() + self.spare_delay(Duration::from_millis(backlog.into()));
                    link
                }
            };
            let (active, greeting) = (Arc::new(connection), watch.map(|watch| watch.said).unwrap_or_default());
            self.untrusted = None;
            self.route.active.send_replace(Some(Ok(active.clone())));
            let why = select! {
                why = active.left() => why,
                why = self.reason_to_leave(&active, &greeting) => Error::unknown(why),
            };
            self.nodes.blame(active.node, &why);
            active.leave(why);
            if active.responses() > 0 {
                self.outage = None;
            }
            // Thousands of clients leave a node at once, and their hanging up must not delay those that have work.
            let linger = LINGER + self.nodes.random_spread();
            tokio::spawn(async move {
                sleep(linger).await;
                active.close();
            });
        }
    }

    /// How long a client that has just connected leaves the handshakes to those that have no connection.
    ///
    /// The spread allows for the spares of two nodes' clients. After an outage of every node, all clients need one.
    fn spare_delay(&self, handshake_backlog: Duration) -> Duration {
        let delay = jitter((2 * handshake_backlog).min(MAX_BACKLOG_WAIT));
        if self.outage.is_none_or(|outage| outage.attempts <= WIDE_ATTEMPTS) {
            return delay;
        }
        let spreads = 2.0 + fastrand::f64() * self.nodes.endpoints.len() as f64 / 2.0;
        delay.max(self.nodes.spread().mul_f64(spreads).min(MAX_BACKLOG_WAIT))
    }

    /// Tries the nodes in turn while any call waits. Any node will do, since a call may be what mends the cluster.
    async fn connect(&mut self) -> Link {
        let mut overdue = None;
        loop {
            while self.route.active.receiver_count() == 0 {
                overdue = None;
                self.route.wanted.notified().await;
            }
            if let Some(link) = self.try_next("", &[], &mut overdue).await {
                return link;
            }
        }
    }

    /// Keeps a spare, and returns once the client should move there.
    async fn reason_to_leave(&mut self, active: &Connection, greeting: &WatchNodeResponse) -> &'static str {
        let mut suspicion = active.suspicion.subscribe();
        loop {
            select! {
                () = self.keep_spare(active, greeting) => return LOST,
                _ = suspicion.wait_for(Option::is_some) => {}
            }
            select! {
                Some(why) = self.find_better(active, &greeting.node) => return why,
                _ = suspicion.wait_for(Option::is_none) => {}
            }
            self.outage = None;
        }
    }

    /// Returns once a spare says that the active node is lost.
    async fn keep_spare(&mut self, active: &Connection, greeting: &WatchNodeResponse) {
        let mut pause = LINGER;
        loop {
            // A search, or a load balancer, may have come round to the active node, which never says that it is lost.
            self.spare.take_if(|(_, watch)| watch.said.node == greeting.node);
            if let Some((connection, watch)) = &mut self.spare {
                let Err(why) = watch.told_to_leave().await else { return };
                self.nodes.blame(connection.node, &why);
                (self.spare, pause) = (None, LINGER);
            }
            let from = self.no_spare_until.max(Instant::now() + jitter(pause));
            active.await_turn(from + self.nodes.spread() / BACKLOG_SHARE, from + self.nodes.random_spread()).await;
            pause = (2 * pause).min(MAX_SPARE_PAUSE + 10 * self.nodes.spread());
            let limit =
                (CONNECT_TIMEOUT + pause + self.nodes.spread().min(MAX_HANDSHAKE_QUEUE)).min(MAX_CONNECT_TIMEOUT);
            self.spare = self.try_spare(active.node, greeting, limit).await;
            // The next turn is too far off for a call that is waiting, so one more node is tried.
            if self.spare.is_none() && active.owes_answer() {
                self.spare = self.try_spare(active.node, greeting, limit).await;
            }
        }
    }

    async fn try_spare(
        &mut self,
        active: usize,
        greeting: &WatchNodeResponse,
        limit: Duration,
    ) -> Option<(Connection, Watch)> {
        let node = self.nodes.spare_for(active, &greeting.endpoints, &greeting.same_zone)?;
        match attempt(&self.nodes, node, &greeting.node, limit).await.1 {
            Ok(Link { connection, watch: Some(watch) }) if watch.said.serving => return Some((connection, watch)),
            Ok(_) => self.nodes.blame(node, &Error::unknown(CUT_OFF)),
            Err(why) => self.nodes.blame(node, &why),
        }
        None
    }

    /// Asks the spare, and then the nodes in turn, until one does better than the active node or the suspicion lapses.
    async fn find_better(&mut self, active: &Connection, name: &str) -> Option<&'static str> {
        let (began, mut overdue, mut searching) = (Instant::now(), None, false);
        let mut answered = self.ask_spare().await;
        loop {
            active.suspicion.send_if_modified(|s| s.take_if(|s| s.reported.elapsed() > 2 * SILENCE).is_some());
            let cut_off = active.suspicion.borrow().clone()?.cut_off;
            // If no node is serving, one that answers is still better than one that is silent, and one that the active
            // node has named may reach this log though it lacks another.
            let nodes = self.nodes.clone();
            let does_better = |node, said: &WatchNodeResponse, searching| match &cut_off {
                Some(named) => said.serving || said.in_touch && nodes.is_among(node, named),
                None => said.serving || searching,
            };
            if let Some((connection, watch)) = &mut self.spare {
                if watch.said.leave {
                    return Some(LOST);
                }
                if answered && does_better(connection.node, &watch.said, searching) {
                    if cut_off.is_some() {
                        return Some(CUT_OFF);
                    }
                    // If the spare was slow too, the whole cluster has been paused, and the active node has a backlog.
                    let grace = GRACE + (began.elapsed() + nodes.spread()).min(STALL);
                    let Ok(Err(why)) = timeout(grace, watch.told_to_leave()).await else { return Some(SILENT) };
                    nodes.blame(connection.node, &why);
                    self.spare = None;
                }
            }
            (searching, answered) = (true, false);
            nodes.blame(active.node, &Error::unknown(if cut_off.is_some() { CUT_OFF } else { SILENT }));
            match self.try_next(name, cut_off.as_deref().unwrap_or_default(), &mut overdue).await {
                Some(Link { connection, watch: Some(watch) }) if does_better(connection.node, &watch.said, true) => {
                    (self.spare, answered) = (Some((connection, watch)), true);
                }
                Some(link) => nodes.blame(link.connection.node, &Error::unknown(CUT_OFF)),
                None => {}
            }
            // The old spare may have spoken meanwhile.
            if !answered && let Some((_, watch)) = &mut self.spare {
                answered = matches!(timeout(Duration::ZERO, watch.listen()).await, Ok(Ok(())));
            }
        }
    }

    /// Returns whether there is a spare that has answered.
    async fn ask_spare(&mut self) -> bool {
        let Some((connection, watch)) = &mut self.spare else { return false };
        watch.ask();
        // This is seldom in the first half, so that a cluster which was paused wakes to few connections.
        let share = fastrand::f64().cbrt();
        let limit = SPARE_TIMEOUT + (3 * self.nodes.spread()).min(MAX_SEARCH_SPREAD).mul_f64(share);
        match timeout(limit, watch.listen()).await {
            Ok(Ok(())) => return true,
            Ok(Err(why)) => {
                self.nodes.blame(connection.node, &why);
                self.spare = None;
            }
            Err(_) => self.nodes.blame(connection.node, &Error::unknown(SILENT)),
        }
        false
    }

    /// Makes one attempt. Its timeout, and the pause before it, are in proportion to the outage so far.
    ///
    /// After a long outage a node may need seconds to greet the thousands of clients that come back, but a frozen node
    /// looks the same. So one `overdue` attempt keeps its time, and shorter ones are made beside it.
    async fn try_next(&mut self, watched: &str, among: &[String], overdue: &mut Option<Attempt>) -> Option<Link> {
        let outage = self.outage.filter(|outage| outage.last_attempt.elapsed() <= MAX_CONNECT_TIMEOUT + GRACE);
        let began = outage.map_or_else(Instant::now, |outage| outage.began);
        let attempts = outage.map_or(1, |outage| outage.attempts + 1);
        // When a large fleet connects all at once, its attempts keep the nodes from starting, and then queue for their
        // handshakes. So they are fewer, and wait longer.
        let crowd = if attempts > WIDE_ATTEMPTS { self.nodes.spread() } else { Duration::ZERO };
        if let Some(outage) = outage {
            let pause = jitter((began.elapsed() / 2).min(MAX_CONNECT_PAUSE + self.nodes.spread()));
            let least = (crowd / 4).min(2 * MAX_CONNECT_PAUSE).mul_f64(fastrand::f64());
            sleep_until(outage.last_attempt + pause.max(least)).await;
        }
        self.outage = Some(Outage { began, last_attempt: Instant::now(), attempts });
        let longest = if overdue.is_some() { OVERDUE_AFTER } else { MAX_CONNECT_TIMEOUT };
        let limit = began.elapsed().max(crowd.min(2 * OVERDUE_AFTER)).clamp(CONNECT_TIMEOUT, longest);
        let node = self.nodes.next(among);
        let mut latest = attempt(&self.nodes, node, watched, limit);
        let (node, outcome) = select! {
            ended = &mut latest => ended,
            ended = async { if let Some(attempt) = overdue { attempt.await } else { pending().await } } => {
                *overdue = None;
                ended
            }
            () = sleep(OVERDUE_AFTER), if limit > 2 * OVERDUE_AFTER && self.nodes.endpoints.len() > 1 => {
                *overdue = Some(latest);
                (node, Err(Error::unknown(SILENT)))
            }
        };
        outcome.inspect_err(|why| self.attempt_failed(node, why)).ok()
    }

    /// Waiting cannot help a client that has the wrong authority, so its calls fail once it has refused every node.
    fn attempt_failed(&mut self, node: usize, why: &Error) {
        self.nodes.blame(node, why);
        let Some(untrusted) = self.untrusted.as_mut().filter(|_| why.code() == Code::Unauthenticated) else { return };
        untrusted.insert(node);
        if untrusted.len() == self.nodes.endpoints.len() {
            untrusted.clear();
            let at = &self.nodes.endpoints[node];
            let message = format!("no node has a certificate that this client trusts; at {at}: {why}");
            self.route.active.send_replace(Some(Err(Error::new(Code::Unauthenticated, message))));
        }
    }
}

/// A connection attempt, which gives its node and its outcome.
type Attempt = std::pin::Pin<Box<dyn Future<Output = (usize, Result<Link>)> + Send>>;

fn attempt(nodes: &Arc<Nodes>, node: usize, watched: &str, limit: Duration) -> Attempt {
    let (nodes, watched) = (nodes.clone(), watched.to_owned());
    let link = async move {
        let connection = Connection::open(&nodes, node).await?;
        match Watch::begin(&connection, &watched).await {
            Err(error) if error.code() == Code::Unknown => Err(error),
            watch => Ok(Link { connection, watch: watch.ok() }),
        }
    };
    Box::pin(async move { (node, timeout(limit, link).await.unwrap_or_else(|_| Err(Error::unknown(SILENT)))) })
}
