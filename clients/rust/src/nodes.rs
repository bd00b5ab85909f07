//! What a client knows of the cluster. The router chooses among the nodes.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use hyper::http::uri::Authority;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::{Error, credentials::AccessToken};

/// How long a node that has failed is not connected to by choice.
const FORGIVE_AFTER: Duration = Duration::from_secs(2);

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
}

impl Nodes {
    pub fn new(endpoints: Vec<Authority>, tls: Option<TlsConnector>, token: Option<Arc<AccessToken>>) -> Self {
        let known = Known { records: vec![Record::default(); endpoints.len()], ..Default::default() };
        Self { endpoints, tls, token, known: Mutex::new(known) }
    }

    /// The same nodes, with these first and with nothing known of them. There are none if the first is not the client's.
    pub fn beginning_with(&self, first: &[String]) -> Option<Self> {
        let mut endpoints = self.endpoints.clone();
        endpoints.sort_by_key(|endpoint| first.iter().position(|wanted| endpoint == wanted).unwrap_or(usize::MAX));
        (endpoints[0] == first[0]).then(|| Self::new(endpoints, self.tls.clone(), self.token.clone()))
    }

    pub fn is_among(&self, node: usize, endpoints: &[String]) -> bool {
        endpoints.iter().any(|endpoint| self.endpoints[node] == *endpoint)
    }

    /// The node that failed longest ago, among the given endpoints if the client has any of those.
    ///
    /// Whoever named the endpoints, or said that a node was gone, may have been cut off. So a node is passed over only
    /// as many times as there are nodes, and then has its turn whatever was said.
    pub fn next(&self, among: &[String]) -> usize {
        let records = &mut self.known.lock().unwrap().records;
        let lately = Instant::now().checked_sub(FORGIVE_AFTER);
        let rank = |&node: &usize| {
            let Record { failed, gone, passed } = records[node];
            (passed < records.len(), !self.is_among(node, among), failed.max(lately.filter(|_| gone)), failed)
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
        let balanced = records.len() == 1 && !self.is_among(active, up);
        (0..records.len())
            .filter(|&node| node != active || balanced)
            .filter(|&node| records[node].failed.is_none_or(|failed| failed.elapsed() >= FORGIVE_AFTER))
            .min_by_key(|&node| (records[node].gone, records[node].failed, self.is_among(node, same_zone)))
    }

    /// If none of the endpoints that are up is the client's, it reaches the nodes by other names and learns nothing.
    pub fn note_up(&self, up: &[String]) {
        if (0..self.endpoints.len()).any(|node| self.is_among(node, up)) {
            for (node, record) in self.known.lock().unwrap().records.iter_mut().enumerate() {
                record.gone = !self.is_among(node, up);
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

    pub fn set_spread(&self, spread: Duration) {
        self.known.lock().unwrap().spread = spread;
    }

    pub fn random_spread(&self) -> Duration {
        self.spread().mul_f64(fastrand::f64())
    }
}
