//! The entries of a response, some of which may be compressed.

use std::{cell::RefCell, fmt::Display, mem};

use bytes::Bytes;
use prost::Message;
use zstd_safe::DCtx;

use crate::{Error, Result, api};

/// As for a message.
const MAX_PLAIN_BYTES: u64 = (4 << 20) + (256 << 10);

thread_local! {
    static CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Moves the entries of a response's pieces to its `entries`.
pub(crate) fn expand(response: &mut api::ReadResponse) -> Result<()> {
    if response.pieces.iter().map(|piece| u64::from(piece.plain_size)).sum::<u64>() > MAX_PLAIN_BYTES {
        return Err(Error::unknown("the node sent compressed entries that are larger than a message may be"));
    }
    for piece in mem::take(&mut response.pieces) {
        response.entries.extend(if piece.zstd.is_empty() { piece.entries } else { decompress(&piece)?.entries });
    }
    Ok(())
}

fn decompress(piece: &api::Piece) -> Result<api::Piece> {
    let mut plain = Vec::with_capacity(piece.plain_size as usize);
    let size = CONTEXT
        .with_borrow_mut(|context| context.decompress(&mut plain, &piece.zstd))
        .map_err(|code| damaged(zstd_safe::get_error_name(code)))?;
    if size != piece.plain_size as usize {
        return Err(damaged(format!("they have {size} bytes instead of {}", piece.plain_size)));
    }
    api::Piece::decode(Bytes::from(plain)).map_err(damaged)
}

fn damaged(why: impl Display) -> Error {
    Error::unknown(format!("compressed entries are damaged: {why}"))
}
