mod process;

use std::fs;

use process::Process;
use replicated_sqlite::Replica;
use switchyard_client::{Batch, api::Layout};
use switchyard_rigs::Cluster;

/// Moves a random amount, so replicas that each ran the statements would differ.
fn transfer(id: u32) -> String {
    let amount = format!("(SELECT amount FROM transfers WHERE id = {id})");
    format!(
        "INSERT INTO transfers VALUES ({id}, random() % 100, randomblob(9000)); \
         UPDATE accounts SET balance = balance + iif(name = 'to', {amount}, -{amount})"
    )
}

/// Queues 40 transfers, and has something happen once ten have committed.
fn transfers_through(leader: &Process, first: u32, event: impl FnOnce()) {
    (first..first + 40).for_each(|id| leader.begin(&transfer(id)));
    (0..10).for_each(|_| drop(leader.answer().unwrap()));
    event();
    (10..40).for_each(|_| drop(leader.answer().unwrap()));
}

#[test]
fn the_databases_agree_after_a_swap_and_the_loss_of_leaders_and_a_node() {
    let (cluster, runtime) = (Cluster::start(&[]), tokio::runtime::Runtime::new().unwrap());
    let (_entered, dir) = (runtime.enter(), cluster.dir.path());
    let log = runtime.block_on(cluster.client_at("n1").build().unwrap().create_log("bank")).unwrap();
    let [a, b, c] = ["a", "b", "c"].map(|name| Process::start(&cluster, "bank", name));
    // This follower reads nothing until the log has been trimmed past it.
    let mut laggard =
        runtime.block_on(Replica::open(log.clone(), &dir.join("laggard"), &dir.join("snapshots"))).unwrap();

    a.run(".lead").unwrap();
    a.run("CREATE TABLE accounts (name, balance); INSERT INTO accounts VALUES ('from', 0), ('to', 0)").unwrap();
    a.run("CREATE TABLE transfers (id INTEGER PRIMARY KEY, amount, note)").unwrap();
    assert!(b.run(&transfer(0)).unwrap_err().contains("not the leader"));
    for failing in ["nonsense", "COMMIT", "PRAGMA wal_checkpoint", "ATTACH ':memory:' AS other"] {
        a.run(&format!("DELETE FROM accounts; {failing}")).unwrap_err();
    }
    let striped = Layout { protocol: "striped".into(), ..Default::default() };
    transfers_through(&a, 0, || assert_eq!(runtime.block_on(log.swap(striped, true)).unwrap().protocol, "striped"));

    // The leader is killed with transfers still to do, of which any number may have committed.
    (1000..1100).for_each(|id| a.begin(&transfer(id)));
    a.answer().unwrap();
    drop(a);
    b.run(".lead").unwrap();
    transfers_through(&b, 40, || drop(c.run(".snapshot").unwrap()));
    assert!(runtime.block_on(log.chain()).unwrap().trim_point > 0);
    let sequencer = runtime.block_on(log.chain()).unwrap().segments.pop().unwrap().sequencer;
    transfers_through(&b, 80, || cluster.signal(&sequencer, "KILL"));

    // Another leader deposes that one, and dies after the first page of a transaction, which wipes the accounts.
    let term = runtime.block_on(log.lead("")).unwrap();
    runtime.block_on(log.append(Batch::from([&[0, 0, 0, 2], &[0; 20 + 4096][..]].concat()).term(term))).unwrap();
    assert!(b.run("DELETE FROM transfers").unwrap_err().contains("did not commit"));
    c.run(".lead").unwrap();
    c.run("CREATE TABLE larger_than_a_batch AS SELECT randomblob(3000000)").unwrap();

    let a = Process::start(&cluster, "bank", "a");
    let audit = "SELECT count(*) FROM transfers WHERE id <= 1000; SELECT count(*), sum(balance) FROM accounts; \
                 SELECT balance - (SELECT sum(amount) FROM transfers) FROM accounts WHERE name = 'to'";
    for replica in [&a, &b, &c] {
        assert_eq!(replica.run(audit).unwrap(), ["121", "2|0", "0"]);
    }
    runtime.block_on(laggard.execute(audit)).unwrap();
    let files = ["a", "b", "c", "laggard"].map(|name| fs::read(dir.join(name).join("replica.db")).unwrap());
    assert!(files.iter().all(|file| *file == files[0]), "the files differ");
    let plain = rusqlite::Connection::open(dir.join("laggard/replica.db")).unwrap();
    assert_eq!(plain.query_one("PRAGMA integrity_check", [], |row| row.get(0)), Ok("ok".to_owned()));
}
