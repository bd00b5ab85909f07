use std::{process::Command, time::Duration};

use switchyard_client::{Batch, Client, ErrorKind::*, Read, WriterOptions, api};
use switchyard_rigs::{Cluster, until};
use tokio::runtime::Handle;

use crate::{failure, text};

#[tokio::test]
async fn a_log_is_made_read_trimmed_and_deleted() {
    let cluster = Cluster::start(&[]);
    let client = cluster.client_at("n1").build().unwrap();
    assert_eq!(failure(client.log("orders").append("early").await), NoSuchLog);
    let log = client.create_log("orders").await.unwrap();
    assert_eq!(failure(client.create_log("orders").await), LogExists);
    assert_eq!(failure(client.create_log("no spaces").await), Invalid);
    let lone = api::Layout { replicas: 1, ..Default::default() };
    assert_eq!(failure(client.create_log_with("lone", lone, false).await), Unconfirmed);
    assert_eq!(client.list_logs().await.unwrap()[0].name, "orders");
    assert_eq!(client.status().await.unwrap().nodes.len(), 3);

    assert_eq!(text(&log, Read::all()).await.unwrap(), "");
    assert_eq!(log.append(Batch::new(["a", "b", "c", "d"])).await, Ok(0));
    let first = log.read(Read::all()).next().await.unwrap().unwrap();
    for (read, entries) in [
        (Read::all(), "a b c d"),
        (Read::at(1).to(3), "b c"),
        (Read::at(1).to(3).follow(), "b c"),
        (Read::at(2).to(2).follow(), ""),
        (Read::at(2).to(99), "c d"),
        (Read::at(4), ""),
        (Read::at(1).limit(u64::MAX), "b c d"),
        (Read::all().limit(0).follow(), ""),
        (Read::last(0), ""),
        (Read::last(2).to(3), "b c"),
        (Read::last(2).limit(0).follow(), ""),
        (Read::last(3).limit(1).follow(), "b"),
        (Read::since(first.time).limit(2), "a b"),
        (Read::since(first.time + Duration::from_secs(1)), ""),
        (Read::since(first.time + Duration::from_secs(1)).to(2).follow(), ""),
    ] {
        assert_eq!(text(&log, read.clone()).await.as_deref(), Ok(entries), "{read:?}");
    }

    log.set_cursor_after_segment("billing", 1, first.segment_id).await.unwrap();
    assert_eq!(log.trim(3).await, Ok(1));
    assert_eq!(log.cancel_trim().await, Ok(1));
    assert_eq!(failure(log.set_cursor("late", 0).await), Trimmed { trim_point: 1 });
    assert_eq!(log.chain().await.unwrap().cursors["billing"], 1);
    log.delete_cursor("billing").await.unwrap();
    assert_eq!(log.trim(2).await, Ok(2));
    log.set_policy(api::Policy { retain_bytes: 1 << 40, ..Default::default() }, false).await.unwrap();
    assert_eq!(log.chain().await.unwrap().policy.unwrap().retain_bytes, 1 << 40);

    let named = |name, sequence| log.writer_with(WriterOptions::default().named(name, sequence));
    assert_eq!(failure(named("", 0).append("x").await), Invalid);
    assert_eq!(failure(named("ahead", 5).append("x").await), OutOfSequence { next: 0 });
    assert_eq!(log.append(Batch::default().fence(u64::MAX - 1, 0)).await, Ok(4));
    assert_eq!(failure(log.lead("too high").await), Invalid);
    assert_eq!(log.reset_fence(0, 0).await, Ok(1));
    assert_eq!(log.lead("me").await.unwrap().generation, 1);

    client.delete_log("orders").await.unwrap();
    client.delete_log("orders").await.unwrap();
    assert_eq!(failure(log.trim(3).await), NoSuchLog);
    drop((client, log));
    until("the dropped client has no tasks", async || Handle::current().metrics().num_alive_tasks() == 0).await;
}

#[tokio::test]
async fn a_handle_on_only_one_log_spares_the_next() {
    let cluster = Cluster::start(&[]);
    let client = cluster.client_at("n1").build().unwrap();
    let log = client.create_log("orders").await.unwrap();
    let old = log.only(log.bounds().await.unwrap().log_id);
    client.delete_log("orders").await.unwrap();
    client.create_log("orders").await.unwrap();
    log.append("new").await.unwrap();

    assert_eq!(failure(old.append("old").await), NoSuchLog);
    assert_eq!(failure(old.writer().append("old").await), NoSuchLog);
    assert_eq!(failure(old.lead("old").await), NoSuchLog);
    assert_eq!(failure(old.trim(1).await), NoSuchLog);
    assert_eq!(failure(text(&old, Read::all()).await), NoSuchLog);
    assert_eq!(text(&log, Read::all()).await.unwrap(), "new");
}

#[tokio::test]
async fn a_heavy_writer_follows_the_sequencer_and_keeps_its_order() {
    let cluster = Cluster::start(&[]);
    let led_by = |node: &str| api::Layout { nodes: vec![node.into()], pin: Some(true), ..Default::default() };
    let log = cluster.client_at("n2").build().unwrap().create_log("orders").await.unwrap();
    let (writer, mut tail) = (log.writer(), 0);
    for sequencer in ["n1", "n3"] {
        log.swap(led_by(sequencer), false).await.unwrap();
        until("the writer has moved", async || {
            for _ in 0..100 {
                writer.send(Batch::from(vec![0; 64 << 10]).expect_tail(tail)).await.unwrap();
                tail += 1;
            }
            writer.flush().await.unwrap();
            tokio::time::sleep(Duration::from_millis(500)).await; // This only spares the disk.
            cluster.metric(sequencer, "switchyard_append_entries_total") > 0.0
        })
        .await;
    }
    assert_eq!(log.tail().await, Ok(tail));
    drop((log, writer));
    until("the dropped writer has no tasks", async || Handle::current().metrics().num_alive_tasks() == 0).await;
}

#[tokio::test]
async fn bad_settings_are_refused() {
    for endpoints in ["", "localhost", ":7400", "localhost:x", "localhost:99999", "http://localhost:1", "localhost:1,"]
    {
        assert_eq!(failure(Client::new(endpoints)), Invalid, "{endpoints}");
    }
    let builder = || Client::builder("localhost:1, [::1]:2");
    assert_eq!(failure(builder().ca_file("Cargo.toml").build()), Invalid);
    assert_eq!(failure(builder().access_token_file("missing").build()), Invalid);
    assert_eq!(failure(builder().access_token(" \n").build()), Invalid);
    assert_eq!(failure(builder().access_token("two\nlines").build()), Invalid);
    assert_eq!(failure(std::thread::spawn(move || builder().build()).join().unwrap()), Invalid, "it has no runtime");
    builder().build().unwrap();
}

/// check.sh has built these programs outside the checkout.
#[test]
fn the_readmes_program_runs_from_a_package_and_from_git() {
    let cluster = Cluster::start(&[]);
    for (source, at) in [("package", 0), ("git", 1001)] {
        let mut program = Command::new(format!("../target/debug/readme-from-{source}"));
        let output = program.env("ENDPOINTS", cluster.endpoints("n1")).output().expect("run 'make rust'");
        let expected = format!("{at} b\"hello\"\n{} b\"order 0\"\n{} b\"order 1\"\n", at + 1, at + 2);
        assert_eq!(String::from_utf8_lossy(&output.stdout), expected, "{output:?}");
    }
}

/// This compiles only if a caller can spawn these futures.
#[expect(dead_code)]
fn every_future_is_send(client: Client) -> impl Send {
    async move {
        let log = client.create_log("").await?;
        let _ = (client.status().await, client.list_logs().await, client.delete_log("").await, log.chain().await);
        let _ = (log.lead("").await, log.trim(0).await, log.set_cursor("", 0).await, log.delete_cursor("").await);
        let _ = (log.swap(Default::default(), false).await, log.set_policy(Default::default(), false).await);
        let _ = (log.reset_fence(0, 0).await, log.writer().flush().await, log.read(Read::all()).next().await);
        log.tail().await
    }
}
