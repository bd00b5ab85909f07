//! What a client knows of the cluster. The router chooses among the nodes.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use hyper::http::uri::Authority;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::{Error, api::WatchNodeResponse, credentials::AccessToken};

/// How long a node that has failed is not connected to by choice.
const FORGIVE_AFTER: Duration = Duration::from_secs(2);
/// A handshake costs as much as ten appends, so the first eighth of the spread is left to those that a failover held up.
pub(crate) const BACKLOG_SHARE: u32 = 8;

/// How long the endpoints are left alone once they have been asked who they are.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);

pub(crate) struct Nodes {
    /// In the client's own order. A node is known by its index here.
    pub endpoints: Vec<Authority>,
    pub tls: Option<TlsConnector>,
    pub token: Option<Arc<AccessToken>>,
    known: Mutex<Known>,
}

/// A node that is up says why it cannot serve, and the failures of two dead ones must not hide that.
const KEPT_FAILURES: usize = 3;

#[derive(Default)]
struct Known {
    records: Vec<Record>,
    spread: Duration,
    /// When the endpoints were last asked who they are.
    asked: Option<Instant>,
    /// The latest of each of the last few nodes that have failed, newest first.
    failures: Vec<(Authority, Instant, String)>,
}

#[derive(Clone, Default)]
struct Record {
    failed: Option<Instant>,
    /// The cluster last said that the node is down or retired.
    gone: bool,
    /// How often a node that had failed later was tried instead.
    passed: usize,
    greeting: Greeting,
}

/// The cluster names its nodes by the endpoints that they advertise, which a client may spell in another way.
#[derive(Clone, Default, PartialEq)]
enum Greeting {
    #[default]
    Unheard,
    From {
        name: String,
        advertised: String,
    },
    /// Different nodes have answered, as behind a load balancer, so the endpoint stands for none.
    Several,
}

impl Record {
    /// The endpoint by which the cluster knows the node, as far as the client can tell.
    fn known<'a>(&'a self, endpoint: &'a Authority) -> &'a str {
        match &self.greeting {
            Greeting::From { advertised, .. } => advertised,
            _ => endpoint.as_str(),
        }
    }

    fn is_among(&self, endpoint: &Authority, endpoints: &[String]) -> bool {
        endpoints.iter().any(|other| other.eq_ignore_ascii_case(self.known(endpoint)))
    }
}

impl Nodes {
    pub fn new(endpoints: Vec<Authority>, tls: Option<TlsConnector>, token: Option<Arc<AccessToken>>) -> Self {
        let known = Known { records: vec![Record::default(); endpoints.len()], ..Default::default() };
        Self { endpoints, tls, token, known: Mutex::new(known) }
    }

    /// The same nodes, with these first and with nothing known but who they are. There are none if the first is not the client's.
    pub fn beginning_with(&self, first: &[String]) -> Option<Self> {
        let place = |node| (0..first.len()).find(|&i| self.is_among(node, &first[i..=i])).unwrap_or(usize::MAX);
        let mut order: Vec<_> = (0..self.endpoints.len()).map(|node| (place(node), node)).collect();
        order.sort_unstable();
        if order[0].0 != 0 {
            return None;
        }
        let records = &self.known.lock().unwrap().records;
        let who = |node: usize| Record { greeting: records[node].greeting.clone(), ..Default::default() };
        let (endpoints, records) = order.iter().map(|&(_, node)| (self.endpoints[node].clone(), who(node))).unzip();
        let known = Mutex::new(Known { records, ..Default::default() });
        Some(Self { endpoints, tls: self.tls.clone(), token: self.token.clone(), known })
    }

    pub fn is_among(&self, node: usize, endpoints: &[String]) -> bool {
        self.known.lock().unwrap().records[node].is_among(&self.endpoints[node], endpoints)
    }

    /// Notes who has answered at an endpoint. A client's only endpoint may well be a load balancer.
    ///
    /// A node may move, and another may take its place. Only a change of both shows that the endpoint leads to several.
    pub fn introduce(&self, node: usize, said: &WatchNodeResponse) {
        if self.endpoints.len() == 1 || said.endpoint.is_empty() {
            return;
        }
        let record = &mut self.known.lock().unwrap().records[node];
        let greeting = match &record.greeting {
            Greeting::Several => return,
            Greeting::From { name, advertised } if *name != said.node && *advertised != said.endpoint => {
                Greeting::Several
            }
            _ => Greeting::From { name: said.node.clone(), advertised: said.endpoint.clone() },
        };
        record.gone &= record.greeting == greeting; // Or else that was said of another.
        record.greeting = greeting;
    }

    /// The nodes to greet in order to learn who they are. There are none if they have just been asked.
    pub fn to_ask(&self) -> Vec<usize> {
        let known = &mut *self.known.lock().unwrap();
        if self.endpoints.len() == 1 || known.asked.is_some_and(|at| at.elapsed() < ASK_AGAIN_AFTER) {
            return Vec::new();
        }
        known.asked = Some(Instant::now());
        let unsure = |&node: &usize| match known.records[node].greeting {
            Greeting::Unheard => true,
            Greeting::From { .. } => known.records[node].gone, // It may only have moved.
            Greeting::Several => false,
        };
        (0..self.endpoints.len()).filter(unsure).collect()
    }

    /// The node that failed longest ago, among the given endpoints if the client has any of those.
    ///
    /// Whoever named the endpoints, or said that a node was gone, may have been cut off. So a node is passed over only
    /// as many times as there are nodes, and then has its turn whatever was said.
    pub fn next(&self, among: &[String]) -> usize {
        let records = &mut self.known.lock().unwrap().records;
        let lately = Instant::now().checked_sub(FORGIVE_AFTER);
        let rank = |&node: &usize| {
            let Record { failed, gone, passed, .. } = records[node];
            let named = records[node].is_among(&self.endpoints[node], among);
            (passed < records.len(), !named, failed.max(lately.filter(|_| gone)), failed)
        };
        let chosen = (0..records.len()).min_by_key(rank).expect("a client has an endpoint");
        let failed = records[chosen].failed;
        for record in records.iter_mut() {
            record.passed += usize::from(record.failed < failed);
        }
        records[chosen].passed = 0;
        chosen
    }

    /// The node at which to keep a spare, in another zone if there is one.
    ///
    /// An only endpoint that the cluster does not know may be a load balancer, which may lead to another node.
    pub fn spare_for(&self, active: usize, up: &[String], same_zone: &[String]) -> Option<usize> {
        let records = &self.known.lock().unwrap().records;
        let is_among = |node: usize, endpoints| records[node].is_among(&self.endpoints[node], endpoints);
        let balanced = records.len() == 1 && !is_among(active, up);
        let known = |node: usize| records[node].known(&self.endpoints[node]);
        let last_choice = |node: usize| records[node].gone || known(node) == known(active);
        (0..records.len())
            .filter(|&node| node != active || balanced)
            .filter(|&node| records[node].failed.is_none_or(|failed| failed.elapsed() >= FORGIVE_AFTER))
            .min_by_key(|&node| (last_choice(node), records[node].failed, is_among(node, same_zone)))
    }

    /// Unless the client spells one of them alike, this says nothing of the nodes that it has not greeted.
    pub fn note_up(&self, up: &[String]) {
        let records = &mut self.known.lock().unwrap().records;
        let respelled = |record: &Record, endpoint: &Authority| *endpoint != record.known(endpoint);
        let alike = records.iter().zip(&self.endpoints).any(|(r, at)| !respelled(r, at) && r.is_among(at, up));
        for (record, endpoint) in records.iter_mut().zip(&self.endpoints) {
            if alike || respelled(record, endpoint) && !up.is_empty() {
                record.gone = !record.is_among(endpoint, up);
            }
        }
    }

    /// Has the client try the other nodes before this one.
    pub fn blame(&self, node: usize, why: &Error) {
        self.known.lock().unwrap().records[node].failed = Some(Instant::now());
        self.note_failure(&self.endpoints[node], why);
    }

    pub fn note_failure(&self, endpoint: &Authority, why: &Error) {
        let failures = &mut self.known.lock().unwrap().failures;
        failures.retain(|(at, ..)| at != endpoint);
        failures.insert(0, (endpoint.clone(), Instant::now(), format!("{endpoint}: {why}")));
        failures.truncate(KEPT_FAILURES);
    }

    pub fn failure_since(&self, time: Instant) -> Option<String> {
        let known = self.known.lock().unwrap();
        let recent: Vec<_> =
            known.failures.iter().filter(|(_, at, _)| *at >= time).map(|(.., why)| why.as_str()).collect();
        (!recent.is_empty()).then(|| recent.join("; before that at "))
    }

    /// The time over which the cluster wants its clients to spread what is not urgent.
    pub fn spread(&self) -> Duration {
        self.known.lock().unwrap().spread
    }

    /// A node that has just started has no clients yet, though the fleet is as large as ever. So one response can
    /// lower the spread only a little.
    pub fn set_spread(&self, spread: Duration) {
        let known = &mut self.known.lock().unwrap().spread;
        *known = spread.max(*known * 7 / 8);
    }

    pub fn random_spread(&self) -> Duration {
        let spread = self.spread();
        spread - (spread - spread / BACKLOG_SHARE).mul_f64(fastrand::f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes() -> Nodes {
        Nodes::new(["a.svc:1", "b.svc:1", "c.svc:1"].map(Authority::from_static).into(), None, None)
    }

    fn from(name: &str) -> WatchNodeResponse {
        WatchNodeResponse { node: name.into(), endpoint: format!("{name}:1"), ..Default::default() }
    }

    #[test]
    fn a_node_is_known_by_who_it_says_it_is() {
        let (nodes, b) = (nodes(), ["b:1".to_owned()]);
        nodes.introduce(0, &from("a"));
        assert!(nodes.beginning_with(&b).is_none());
        assert_eq!(nodes.to_ask(), [1, 2]);
        assert!(nodes.to_ask().is_empty());

        nodes.introduce(1, &from("b"));
        assert_eq!(nodes.next(&b), 1);
        let reordered = nodes.beginning_with(&b).unwrap();
        assert!(reordered.endpoints[0] == "b.svc:1" && reordered.is_among(0, &b));
        nodes.note_up(&["a:1".into(), "c:1".into()]);
        assert_eq!(nodes.spare_for(0, &[], &[]), Some(2));
    }

    #[test]
    fn an_endpoint_at_which_several_nodes_answer_stands_for_none() {
        let nodes = nodes();
        for name in ["a", "b", "a"] {
            nodes.introduce(0, &from(name));
        }
        assert!(!nodes.is_among(0, &["a:1".into(), "b:1".into()]));
    }

    #[test]
    fn a_second_endpoint_of_the_active_node_is_the_last_choice_for_a_spare() {
        let nodes = nodes();
        nodes.introduce(0, &from("a"));
        nodes.introduce(1, &from("a"));
        assert_eq!(nodes.spare_for(0, &[], &[]), Some(2));
    }
}
