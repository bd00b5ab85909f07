//! Takes a heavy writer to the sequencer's node, which saves a hop. Light writers stay spread over the cluster.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::{
    Result, api,
    connection::{Connection, Watch},
    nodes::Nodes,
    router::Router,
};

/// A writer is heavy if it has so much waiting, or answered within the window.
const HEAVY_BYTES: usize = 4 << 20;
const HEAVY_WINDOW: Duration = Duration::from_millis(500);
/// What the extra hop costs each response, counted as bytes.
const RESPONSE_WEIGHT: usize = 16 << 10;
/// How long an attempt to reach the sequencer's node has, and how soon the next may begin.
const ATTEMPT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Shortcut {
    /// The writer's own router, which began at the sequencer's node with a spare at the standby's.
    router: Option<Router>,
    /// Its replacement, which arrives only if it has reached the sequencer's node. No append waits for that.
    next: Option<oneshot::Receiver<Router>>,
    last_attempt: Option<Instant>,
    /// The endpoints of the sequencer and the standby.
    wanted: [String; 2],
    window: Option<(Instant, usize)>,
}

impl Shortcut {
    /// Returns the connection for the writer's next stream.
    pub async fn acquire(&mut self, clients: &Router) -> Result<Arc<Connection>> {
        if let Some(router) = self.next.as_mut().and_then(|next| next.try_recv().ok()) {
            self.router = Some(router);
        }
        self.router.as_ref().unwrap_or(clients).acquire().await
    }

    /// Notes a response, and how many bytes the writer held before and after it. Returns whether it should now move.
    pub fn note(
        &mut self,
        connection: &Connection,
        response: api::AppendStreamResponse,
        before: usize,
        after: usize,
    ) -> bool {
        for (wanted, said) in self.wanted.iter_mut().zip([response.sequencer_endpoint, response.standby_endpoint]) {
            if !said.is_empty() {
                *wanted = said;
            }
        }
        self.window.get_or_insert_with(|| (Instant::now(), 0)).1 += before - after + RESPONSE_WEIGHT;
        let full = self.window.take_if(|(_, weight)| *weight >= HEAVY_BYTES);
        if (after >= HEAVY_BYTES || full.is_some_and(|(began, _)| began.elapsed() < HEAVY_WINDOW))
            && !self.wanted[0].is_empty()
            && !connection.channel.nodes.is_among(connection.node, &self.wanted[..1])
            && self.last_attempt.is_none_or(|last| last.elapsed() > ATTEMPT)
            && let Some(nodes) = locate(&connection.channel.nodes, &self.wanted)
        {
            let (arrive, next) = oneshot::channel();
            (self.next, self.last_attempt) = (Some(next), Some(Instant::now()));
            tokio::spawn(timeout(ATTEMPT, async {
                let router = Router::new(nodes, tokio::runtime::Handle::current(), None);
                if router.acquire().await.is_ok_and(|connection| connection.node == 0) {
                    let _ = arrive.send(router); // The writer may be gone.
                }
            }));
        }
        self.next.as_ref().is_some_and(|next| !next.is_empty())
    }
}

/// Returns the nodes with the wanted ones first. If the client may spell the first in another way, it asks who they are, for the next time.
fn locate(nodes: &Arc<Nodes>, wanted: &[String]) -> Option<Nodes> {
    let found = nodes.beginning_with(wanted);
    if found.is_none() {
        for node in nodes.to_ask() {
            let nodes = nodes.clone();
            tokio::spawn(timeout(ATTEMPT, async move {
                if let Ok(connection) = Connection::open(&nodes, node).await {
                    let _ = Watch::begin(&connection, "").await; // A node that fails stays unknown.
                }
            }));
        }
    }
    found
}
