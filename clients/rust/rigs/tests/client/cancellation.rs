use std::{
    collections::HashSet,
    sync::{
        Arc, LazyLock, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use switchyard_client::{Batch, ErrorKind::*, Read, WriterOptions, api};
use switchyard_rigs::{Cluster, PATIENCE, until};
use tokio::{task::JoinSet, time::timeout};

use crate::{failure, text};

/// The seed is fixed, unless `TEST_SEED` names another.
static RANDOM: LazyLock<Mutex<fastrand::Rng>> = LazyLock::new(|| {
    let seed = std::env::var("TEST_SEED").map_or(1, |text| text.parse().expect("TEST_SEED is a number"));
    Mutex::new(fastrand::Rng::with_seed(seed))
});

/// Drops a future unless it ends within a moment.
async fn impatiently<T>(work: impl Future<Output = T>) -> Option<T> {
    let moment = Duration::from_millis(RANDOM.lock().unwrap().u64(..10));
    timeout(moment, work).await.ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn callers_that_drop_their_futures_lose_nothing_through_a_swap_a_freeze_and_a_kill() {
    let cluster = Cluster::start(&[]);
    let admin = cluster.client_at("n3").build().unwrap().create_log("orders").await.unwrap();
    let log = cluster.client_at("n1").build().unwrap().log("orders");
    let (stop, mut callers) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
    for caller in 0..6 {
        let (log, stop) = (log.clone(), stop.clone());
        callers.spawn(async move {
            let options = WriterOptions::default().buffer_bytes(4 << 10);
            let writer = log.writer_with(if caller == 0 { options.named("importer", 0) } else { options });
            let (mut receipts, mut positions) = (Vec::new(), Vec::new());
            for i in (0..).take_while(|_| !stop.load(Relaxed)) {
                let batch = Batch::new([format!("{caller}:{i}"), format!("{caller}:{i}+")]);
                if caller < 2 {
                    receipts.extend(impatiently(writer.send(batch)).await.map(|receipt| (i, receipt.unwrap())));
                } else {
                    positions.extend(impatiently(log.append(batch)).await.map(|position| (i, position.unwrap())));
                }
            }
            writer.flush().await.unwrap();
            for (i, receipt) in receipts {
                positions.push((i, receipt.await.unwrap()));
            }
            (caller, positions)
        });
    }
    let mut reader = log.read(Read::all().follow());
    let follower = tokio::spawn(async move {
        let mut entries = Vec::new();
        while entries.last().is_none_or(|last| last != "end") {
            let Some(entry) = impatiently(reader.next()).await.map(|next| next.unwrap().unwrap()) else { continue };
            assert_eq!((entry.position, entry.batch.start), (entries.len() as u64, entry.position / 2 * 2));
            entries.push(String::from_utf8(entry.data.into()).unwrap());
        }
        entries
    });

    let progress = async || {
        let tail = admin.tail().await.unwrap();
        until("the callers go on", async || admin.tail().await.unwrap() > tail + 500).await;
    };
    progress().await;
    let layout = api::Layout { protocol: "striped".into(), nodes: vec!["n1".into()], ..Default::default() };
    assert_eq!(admin.swap(layout, true).await.unwrap().protocol, "striped");
    // The client's spare is at n2, so each fault hits the node that it is using.
    for (node, signal) in [("n1", "STOP"), ("n1", "CONT"), ("n2", "KILL")] {
        progress().await;
        cluster.signal(node, signal);
    }
    progress().await;
    stop.store(true, Relaxed);
    let answers = callers.join_all().await;
    log.append("end").await.unwrap();

    let entries = timeout(PATIENCE, follower).await.unwrap().unwrap();
    assert!(text(&admin, Read::all()).await.unwrap() == entries.join(" "), "two readers disagree");
    assert_eq!(entries.iter().collect::<HashSet<_>>().len(), entries.len(), "an entry has landed twice");
    assert!(entries.chunks_exact(2).all(|batch| batch[1] == format!("{}+", batch[0])), "a batch is torn");
    for (caller, positions) in answers {
        assert!(positions.is_sorted_by_key(|(_, position)| position));
        for (i, position) in &positions {
            assert_eq!(entries[*position as usize], format!("{caller}:{i}"));
        }
        let landed = entries.iter().filter(|entry| entry.starts_with(&format!("{caller}:"))).count();
        assert!(caller >= 2 || landed == 2 * positions.len(), "a send that was dropped has landed");
    }
}

#[tokio::test]
async fn a_writer_holds_a_bounded_amount_through_an_outage() {
    let cluster = Cluster::start(&[]);
    let admin = cluster.client_at("n1").build().unwrap().create_log("orders").await.unwrap();
    let signal_all = |signal| ["n1", "n2", "n3"].map(|node| cluster.signal(node, signal));
    let log = cluster.client_at("n1").timeout(Duration::from_millis(100)).build().unwrap().log("orders");
    let writer = log.writer_with(WriterOptions::default().buffer_bytes(10_000));
    let large = "x".repeat(10_000);

    signal_all("STOP");
    let timed_out = writer.append("a").await.unwrap_err();
    assert!(timed_out.kind() == Unknown && timed_out.may_have_landed());
    let receipt = writer.send(large.clone()).await.unwrap();
    let refused = writer.send("no room").await.unwrap_err();
    assert!(refused.kind() == Refused && !refused.may_have_landed());
    assert_eq!(failure(writer.flush().await), Unknown);
    assert_eq!(failure(text(&log, Read::all().follow()).await), Unknown);
    let of_dropped_writer = log.writer().send("dropped").await.unwrap();
    assert_eq!(failure(of_dropped_writer.await), Unknown);
    signal_all("CONT");

    assert_eq!(timeout(PATIENCE, receipt).await.unwrap(), Ok(1));
    assert_eq!(text(&admin, Read::all()).await.unwrap(), format!("a {large}"));
}
