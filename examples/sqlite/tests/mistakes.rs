//! What happens around a replica: other programs open its file, and other logs use its snapshots.

mod process;

use std::{fs, process::Command, time::Instant};

use process::Process;
use rusqlite::{Connection, OpenFlags};
use switchyard_rigs::{BINARY, Cluster, PATIENCE};

/// Starts the leader of a new log, whose table has one row.
fn bank(cluster: &Cluster) -> Process {
    cluster.run(&["log", "create", "bank"]);
    let leader = Process::start(cluster, "bank", "a");
    run_all(&leader, &[".lead", "CREATE TABLE t (a); CREATE TABLE u (a); INSERT INTO t VALUES (1)"]);
    leader
}

/// Starts a replica on a copy of a log, and has the database go on there.
fn forked(cluster: &Cluster, log: &str, name: &str) -> Process {
    let replica = Process::start(cluster, log, name);
    run_all(&replica, &[".fork"]);
    replica
}

fn run_all(replica: &Process, lines: &[&str]) {
    lines.iter().for_each(|line| drop(replica.run(line).unwrap()));
}

fn rows(replica: &Process) -> Vec<String> {
    replica.run("SELECT * FROM t UNION ALL SELECT * FROM u").unwrap()
}

#[test]
fn a_program_that_has_the_file_open_does_not_poison_the_log() {
    let cluster = Cluster::start(&[]);
    let leader = bank(&cluster);
    assert_eq!(rows(&leader), ["1"]);
    let file = cluster.dir.path().join("a/replica.db");
    let stranger = Connection::open_with_flags(file, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    assert_eq!(stranger.query_one("SELECT count(*) FROM t", [], |row| row.get(0)), Ok(1));
    assert!(leader.run("INSERT INTO t VALUES (2)").unwrap_err().contains("close any other program"));
    drop(stranger);

    assert!(leader.run("INSERT INTO t VALUES (3);\0INSERT INTO u VALUES (4)").unwrap_err().contains("NUL"));
    run_all(&leader, &["INSERT INTO t VALUES (5)", "INSERT INTO u VALUES (6)"]);
    assert_eq!(rows(&Process::start(&cluster, "bank", "b")), ["1", "5", "6"]);
}

#[test]
fn a_log_and_its_forks_keep_their_own_snapshots() {
    let cluster = Cluster::start(&[]);
    let live = bank(&cluster);
    run_all(&live, &[".snapshot", "INSERT INTO t VALUES (2)"]);
    let [trial, idle] = ["trial", "idle"].map(|fork| {
        cluster.run(&["log", "copy", "bank", fork]);
        forked(&cluster, fork, fork)
    });
    assert_eq!(rows(&idle), ["1", "2"]);
    run_all(&trial, &[".lead", "DELETE FROM t", "INSERT INTO t VALUES (99)", ".snapshot"]);
    assert_eq!(rows(&Process::start(&cluster, "bank", "b")), ["1", "2"]);

    run_all(&live, &["INSERT INTO t VALUES (3)", ".snapshot"]);
    assert_eq!(rows(&Process::start(&cluster, "trial", "c")), ["99"]);
    assert_eq!(rows(&Process::start(&cluster, "idle", "d")), ["1", "2"]);
}

#[test]
fn a_snapshot_of_entries_that_the_log_lacks_is_not_used() {
    let cluster = Cluster::start(&[]);
    let live = bank(&cluster);
    cluster.run(&["log", "copy", "bank", "short"]);
    cluster.run(&["log", "copy", "bank", "other"]);
    let other = forked(&cluster, "other", "b");
    run_all(&other, &[".lead", "INSERT INTO u VALUES (8)", "INSERT INTO u VALUES (9)"]);
    run_all(&live, &["INSERT INTO t VALUES (2)", ".snapshot"]);
    assert_eq!(rows(&forked(&cluster, "short", "c")), ["1"]);
    assert_eq!(rows(&Process::start(&cluster, "other", "d")), ["1", "8", "9"]);

    cluster.run(&["log", "delete", "bank", "--yes"]);
    cluster.run(&["log", "create", "bank"]);
    assert!(Process::start(&cluster, "bank", "e").run("SELECT * FROM t").unwrap_err().contains("no such table"));
}

#[test]
fn a_snapshot_whose_name_has_no_log_still_opens() {
    let cluster = Cluster::start(&[]);
    run_all(&bank(&cluster), &[".snapshot"]);
    let saved = fs::read_dir(cluster.dir.path().join("snapshots")).unwrap().next().unwrap().unwrap().path();
    let (mark, _) = saved.to_str().unwrap().rsplit_once('-').unwrap();
    fs::rename(&saved, format!("{mark}.snapshot")).unwrap();
    assert_eq!(rows(&Process::start(&cluster, "bank", "b")), ["1"]);
}

#[test]
fn a_copy_takes_no_snapshot_of_another_fork() {
    let cluster = Cluster::start(&[]);
    let live = bank(&cluster);
    cluster.run(&["log", "copy", "bank", "trial"]);
    run_all(&forked(&cluster, "trial", "b"), &[".lead", "UPDATE t SET a = 99", ".snapshot"]);
    run_all(&live, &[".lead", "UPDATE t SET a = 2", ".snapshot"]); // Both snapshots are at one position.
    for [source, copy] in [["bank", "of-bank"], ["trial", "of-trial"]] {
        cluster.run(&["log", "copy", source, copy]);
    }
    assert_eq!(rows(&forked(&cluster, "of-bank", "c")), ["2"]);
    assert_eq!(rows(&forked(&cluster, "of-trial", "d")), ["99"]);
}

#[test]
fn no_trim_relies_on_a_snapshot_under_a_bare_mount_point() {
    let cluster = Cluster::start(&[]);
    let leader = bank(&cluster);
    let [mount_point, volume] = ["snapshots", "volume"].map(|name| cluster.dir.path().join(name));
    fs::rename(&mount_point, &volume).and_then(|()| fs::create_dir(&mount_point)).unwrap();
    let unmounted = leader.run(".snapshot");
    fs::remove_dir_all(&mount_point).and_then(|()| fs::rename(&volume, &mount_point)).unwrap();
    assert!(unmounted.unwrap_err().contains("mount"));
    assert_eq!(rows(&Process::start(&cluster, "bank", "b")), ["1"]);
    run_all(&leader, &[".snapshot"]);
}

#[test]
fn a_copy_is_served_only_once_it_is_promoted_and_forked() {
    let cluster = Cluster::start(&[]);
    let live = bank(&cluster);
    let mut copier = Command::new(BINARY);
    copier.args(["log", "copy", "bank", "standby", "--follow", "--endpoints", &cluster.endpoints("n1")]);
    let mut copier = copier.spawn().unwrap();
    let tail = |log| Command::new(BINARY).args(["tail", log, "--endpoints", &cluster.endpoints("n1")]).output();
    let began = Instant::now();
    while tail("standby").unwrap().stdout != tail("bank").unwrap().stdout && began.elapsed() < PATIENCE {}
    copier.kill().and_then(|()| copier.wait()).unwrap();

    let refuses = |replica: &Process, lines: &[&str], advice: &str| {
        lines.iter().for_each(|line| assert!(replica.run(line).unwrap_err().contains(advice), "{line}"));
    };
    let copy = Process::start(&cluster, "standby", "b");
    refuses(&copy, &["SELECT * FROM t", ".lead", ".snapshot", ".fork"], "log promote");
    cluster.run(&["log", "promote", "standby", "--yes"]);
    refuses(&copy, &["SELECT * FROM t", ".lead", ".snapshot"], "enter .fork");
    run_all(&copy, &[".fork", ".lead", "INSERT INTO t VALUES (3)", ".snapshot"]);
    assert_eq!(rows(&Process::start(&cluster, "standby", "c")), ["1", "3"]);

    cluster.run(&["log", "copy", "standby", "second"]);
    refuses(&Process::start(&cluster, "second", "d"), &["SELECT * FROM t"], "enter .fork");
    refuses(&live, &[".fork"], "not a copy");
    refuses(&live, &["SELECT * FROM t", ".snapshot"], "the log is stopped");
}
