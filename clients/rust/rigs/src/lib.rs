//! Clusters of real processes for tests, started by `switchyard dev`.

use std::{
    fs,
    io::{Write, read_to_string},
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    thread::sleep,
    time::Duration,
};

use serde_json::Value;
use switchyard_client::{Client, ClientBuilder};
use tempfile::TempDir;

/// The program that `make build` has built.
pub const BINARY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../bin/switchyard");

/// This bounds every wait. It tells stuck from slow, and is no claim of speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Three nodes, n1 to n3, which run until this is dropped.
pub struct Cluster {
    manifest: Value,
    dev: Child,
    pub dir: TempDir,
    _ports: TcpListener,
}

impl Cluster {
    /// Starts nodes that do not take a busy machine's pauses for failures.
    pub fn start(flags: &[&str]) -> Self {
        let (dir, (port, _ports)) = (TempDir::new().unwrap(), reserve_ports());
        let mut dev = Command::new(BINARY);
        dev.args(["dev", "--nodes", "3", "--port", &port.to_string(), "--dir"]).arg(dir.path()).args(flags);
        let dev = dev.args(["--", "--least-silence", "2s"]).stdout(Stdio::null()).spawn().expect("run 'make build'");
        let mut cluster = Self { manifest: Value::Null, dev, dir, _ports };
        while cluster.manifest.is_null() {
            assert_eq!(cluster.dev.try_wait().unwrap(), None, "switchyard dev has failed");
            sleep(Duration::from_millis(20));
            let text = fs::read(cluster.dir.path().join("cluster.json")).unwrap_or_default();
            cluster.manifest = serde_json::from_slice(&text).unwrap_or_default();
        }
        cluster
    }

    fn nodes(&self) -> impl Iterator<Item = &Value> {
        self.manifest["nodes"].as_array().into_iter().flatten()
    }

    /// The nodes' endpoints, with this node's first.
    pub fn endpoints(&self, first: &str) -> String {
        let mut nodes: Vec<_> = self.nodes().collect();
        nodes.sort_by_key(|node| node["name"] != first);
        nodes.iter().map(|node| node["endpoint"].as_str().unwrap()).collect::<Vec<_>>().join(",")
    }

    /// A file that the manifest of a secure cluster names: `ca` or `access_token_file`.
    pub fn file(&self, name: &str) -> &str {
        self.manifest[name].as_str().unwrap()
    }

    /// The settings of a client that begins at this node, and has no access token.
    pub fn client_at(&self, node: &str) -> ClientBuilder {
        let builder = Client::builder(&self.endpoints(node)).in_order().timeout(PATIENCE);
        self.manifest["ca"].as_str().into_iter().fold(builder, ClientBuilder::ca_file)
    }

    fn node(&self, name: &str) -> &Value {
        self.nodes().find(|node| node["name"] == name).unwrap()
    }

    /// One of a node's metrics that has no labels.
    pub fn metric(&self, node: &str, name: &str) -> f64 {
        let address = self.node(node)["http"].as_str().unwrap().trim_start_matches("http://");
        let mut socket = TcpStream::connect(address).unwrap();
        write!(socket, "GET /metrics HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
        let page = read_to_string(socket).unwrap();
        page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).expect(&page)
    }

    /// Runs a command of the binary against the cluster, which must not be secure.
    pub fn run(&self, arguments: &[&str]) {
        let output =
            Command::new(BINARY).args(arguments).args(["--endpoints", &self.endpoints("n1")]).output().unwrap();
        assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    }

    /// Sends a node a signal, such as `KILL`.
    pub fn signal(&self, node: &str, name: &str) {
        signal(&self.node(node)["pid"], name);
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Ok(None) = self.dev.try_wait() {
            signal(&self.dev.id(), "TERM");
            self.dev.wait().unwrap();
        }
    }
}

/// Sends a process a signal, such as `STOP`.
pub fn signal(pid: &dyn std::fmt::Display, name: &str) {
    assert!(Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]).status().unwrap().success());
}

/// Claims 200 ports as the Go tests do, by listening on the last.
fn reserve_ports() -> (u16, TcpListener) {
    loop {
        let first = 10_000 + 200 * fastrand::u16(..112);
        if let Ok(claim) = TcpListener::bind(("127.0.0.1", first + 199))
            && (first..first + 199).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok())
        {
            return (first, claim);
        }
    }
}

/// Waits until something has happened.
pub async fn until(what: &str, mut happened: impl AsyncFnMut() -> bool) {
    let began = std::time::Instant::now();
    while !happened().await {
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
