#![doc = include_str!("../README.md")]
#![forbid(unsafe_code)]
#![warn(missing_docs)]
// Every message ends with its defaults, so that a new field in the API breaks nothing here.
#![allow(clippy::needless_update)]

mod batch;
mod call;
mod client;
mod connection;
mod credentials;
mod error;
mod handles;
mod log;
mod nodes;
mod pieces;
mod read;
mod retry;
mod router;
mod terms;
mod turn;
mod writer;

pub use batch::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ENTRIES};
pub use bytes::Bytes;
pub use client::{Client, ClientBuilder};
pub use connection::Channel;
pub use error::{Error, ErrorKind, Result};
pub use log::{Log, Term};
pub use read::{Entry, Progress, Read, Reader, Step};
pub use tokio_rustls::rustls;
pub use writer::{Receipt, Writer, WriterOptions};

/// The messages and stubs of the gRPC API. Later releases add fields, so end a literal with `..Default::default()`.
#[allow(missing_docs, clippy::all, rustdoc::all)]
pub mod api {
    tonic::include_proto!("switchyard.v1");
}
