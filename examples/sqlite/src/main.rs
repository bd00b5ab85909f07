//! Runs one replica. Each line of its input is a transaction, `.lead`, `.fork` or `.snapshot`.

use anyhow::{Result, bail};
use replicated_sqlite::Replica;
use rusqlite::types::Value;
use switchyard_client::Client;
use tokio::{select, sync::mpsc};

// The replica has this thread to itself, and the client's tasks run on the other.
#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, endpoints, log, dir, snapshots] = &arguments[..] else {
        bail!("usage: replicated-sqlite ENDPOINTS LOG DIRECTORY SNAPSHOT_DIRECTORY");
    };
    let log = Client::builder(endpoints).timeout(None).build()?.log(log);
    let mut replica = Replica::open(log, dir.as_ref(), snapshots.as_ref()).await?;

    let (input, mut lines) = mpsc::channel(1);
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| input.blocking_send(line)));
    loop {
        select! {
            followed = replica.follow() => followed?,
            line = lines.recv() => {
                let Some(line) = line else { return Ok(()) };
                match obey(&mut replica, line?.trim()).await {
                    Ok(()) => println!("ok"),
                    Err(error) => println!("error: {error:#}"),
                }
            }
        }
    }
}

async fn obey(replica: &mut Replica, line: &str) -> Result<()> {
    match line {
        ".lead" => replica.lead().await?,
        ".fork" => replica.fork().await?,
        ".snapshot" => replica.snapshot().await?,
        sql => {
            for row in replica.execute(sql).await? {
                println!("{}", row.iter().map(show).collect::<Vec<_>>().join("|"));
            }
        }
    }
    Ok(())
}

fn show(value: &Value) -> String {
    match value {
        Value::Null => "NULL".into(),
        Value::Integer(number) => number.to_string(),
        Value::Real(number) => number.to_string(),
        Value::Text(text) => format!("{text:?}"),
        Value::Blob(bytes) => format!("{bytes:02x?}"),
    }
}
