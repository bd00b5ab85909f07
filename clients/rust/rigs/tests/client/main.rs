//! What the conformance suite does not check. These are one program, so that one cluster runs at a time.

mod calls;
mod cancellation;
mod security;

use switchyard_client::{ErrorKind, Log, Read, Result};

/// The entries of a read, separated by spaces.
async fn text(log: &Log, read: Read) -> Result<String> {
    let (mut reader, mut words) = (log.read(read), Vec::new());
    while let Some(entry) = reader.next().await {
        words.push(String::from_utf8(entry?.data.into()).unwrap());
    }
    Ok(words.join(" "))
}

#[track_caller]
fn failure<T: std::fmt::Debug>(outcome: Result<T>) -> ErrorKind {
    outcome.unwrap_err().kind()
}
