//! A writer's requests, whose entries are encoded once, as they are queued.
//!
//! With the generated stub the queue would keep each entry apart, and free it on another thread than made it. That
//! costs more than this copy does: see journal/rust-client.md.

use bytes::{BufMut, Bytes};
use prost::{
    Message,
    encoding::{WireType::LengthDelimited, decode_key, decode_varint, encode_key, encode_varint},
};
use tokio_stream::Stream;
use tonic::{
    Status, Streaming,
    client::Grpc,
    codec::{Codec, EncodeBuf, Encoder},
    codegen::http::uri::PathAndQuery,
};
use tonic_prost::ProstDecoder;

use crate::{Channel, Error, Result, api};

// These are the numbers of the fields in log.proto.
const ENTRIES_OF_BATCH: u32 = 1;
const BATCHES_OF_REQUEST: u32 = 3;

pub(super) struct Request {
    pub head: api::AppendStreamRequest,
    /// Each batch's entries, as [`put_entry`] wrote them, and its other fields.
    pub batches: Vec<(Bytes, api::Batch)>,
}

pub(super) fn put_entry(entry: &[u8], entries: &mut Vec<u8>) {
    begin_field(ENTRIES_OF_BATCH, entry.len(), entries);
    entries.extend_from_slice(entry);
}

/// Takes so many entries from the start of what [`put_entry`] has written.
pub(super) fn take_entries(count: usize, entries: &mut Bytes) -> Bytes {
    let mut rest = &entries[..];
    for _ in 0..count {
        let length = decode_key(&mut rest).and_then(|_| decode_varint(&mut rest)).expect("this writer encoded it");
        rest = &rest[length as usize..];
    }
    entries.split_to(entries.len() - rest.len())
}

fn begin_field(number: u32, length: usize, buffer: &mut impl BufMut) {
    encode_key(number, LengthDelimited, buffer);
    encode_varint(length as u64, buffer);
}

/// Calls `AppendStream`.
pub(super) async fn append_stream(
    channel: Channel,
    requests: impl Stream<Item = Request> + Send + 'static,
) -> Result<Streaming<api::AppendStreamResponse>> {
    let (mut grpc, path) = (Grpc::new(channel), PathAndQuery::from_static("/switchyard.v1.Log/AppendStream"));
    grpc.ready().await.map_err(Error::unknown)?;
    Ok(grpc.streaming(tonic::Request::new(requests), path, Wire).await?.into_inner())
}

struct Wire;

impl Encoder for Wire {
    type Item = Request;
    type Error = Status;

    fn encode(&mut self, request: Request, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        request.head.encode(buffer).expect("the buffer grows");
        for (entries, rest) in request.batches {
            let length = entries.len() + rest.encoded_len();
            begin_field(BATCHES_OF_REQUEST, length, buffer);
            buffer.reserve(length);
            buffer.put_slice(&entries); // A node takes entries without a copy only if they come first.
            rest.encode(buffer).expect("the buffer grows");
        }
        Ok(())
    }
}

impl Codec for Wire {
    type Encode = Request;
    type Decode = api::AppendStreamResponse;
    type Encoder = Self;
    type Decoder = ProstDecoder<Self::Decode>;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self::Decoder {
        ProstDecoder::default()
    }
}
