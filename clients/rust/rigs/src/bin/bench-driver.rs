//! Lets test/interfaces measure the client. Its driver.go has the protocol.

use std::time::{Duration, Instant};

use switchyard_client::{Client, Log, Read, Result};

const SETTLE: Duration = Duration::from_secs(2);

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, mode, endpoints, log, size, most, seconds] = &arguments[..] else { panic!("see test/interfaces") };
    let (entry, most): (_, u64) = (vec![b'x'; size.parse().unwrap()], most.parse().unwrap());
    let limit = Duration::from_secs_f64(seconds.parse().unwrap());
    let log = Client::builder(endpoints).in_order().build()?.log(log);
    log.tail().await?;

    let (began, mut count) = (Instant::now(), 0);
    let more = |count: u64| count < most && (!count.is_multiple_of(64) || began.elapsed() < limit);
    match mode.as_str() {
        "lone" => {
            while more(count) {
                assert_eq!(log.append(entry.clone()).await?, count);
                count += 1;
            }
        }
        "pipelined" => {
            let writer = log.writer();
            while more(count) {
                writer.send(entry.clone()).await?;
                count += 1;
            }
            writer.flush().await?;
        }
        "read" => {
            let mut entries = log.read(Read::all());
            while more(count) {
                let read = entries.next().await.expect("the log has more")?;
                assert!(read.position == count && read.data == entry);
                count += 1;
            }
        }
        _ => return steady(log, entry).await,
    }
    println!("{count} {}", began.elapsed().as_secs_f64());
    Ok(())
}

async fn steady(log: Log, entry: Vec<u8>) -> Result<()> {
    let (began, mut count, mut longest) = (Instant::now(), 0, Duration::ZERO);
    while began.elapsed() < SETTLE {
        log.append(entry.clone()).await?;
        count += 1;
    }
    println!("ready");
    let input = std::thread::spawn(|| std::io::stdin().lines().count());
    while !input.is_finished() {
        let began = Instant::now();
        log.append(entry.clone()).await?;
        (count, longest) = (count + 1, longest.max(began.elapsed()));
    }
    println!("{count} {}", longest.as_secs_f64());
    Ok(())
}
