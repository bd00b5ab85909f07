//! What a call can fail with.

use std::{fmt, sync::Arc};

use prost::Message;

use crate::api::{self, error::Code};

/// The result of a call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. Match on [`Error::kind`], and show the error itself to people.
#[derive(Clone, PartialEq)]
pub struct Error(Arc<api::Error>, EarlierRun);

/// Whether an earlier run of the program may have landed the batch under its token, whatever became of this attempt.
#[derive(Clone, Copy, PartialEq)]
struct EarlierRun(bool);

/// What went wrong, in a form that a program can act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum ErrorKind {
    /// No answer came. The call may have taken effect, or may still.
    Unknown,
    /// A writer's buffer stayed full for the whole timeout. The batch was not sent.
    Refused,
    /// The log's `tail` was not the one expected.
    WrongTail { tail: u64 },
    /// The log's `fence` is above the batch's, or is in another generation. Stop leading.
    Fenced { fence: u64 },
    /// An earlier batch of the pipeline failed, so this one was not appended.
    Stopped,
    /// The batch landed so long ago that its position is forgotten.
    AlreadyLanded,
    /// The log has forgotten the writer. Unless the batch `did_not_land`, read the log to find out whether it did.
    Expired { did_not_land: bool },
    /// A named writer's token was used for other bytes. Its `next` unused sequence number is given.
    TokenReused { next: u64 },
    /// A named writer skipped its `next` sequence number.
    OutOfSequence { next: u64 },
    /// The batch is over 1 MiB or 8,192 entries.
    TooLarge,
    /// The request or a setting is malformed.
    Invalid,
    /// The access token is missing, wrong, expired or revoked, or the client trusts no node's certificate.
    Unauthenticated,
    /// The access token does not grant this.
    Forbidden,
    /// The position is below the `trim_point`.
    Trimmed { trim_point: u64 },
    /// The position is beyond the `tail`.
    PastTail { tail: u64 },
    /// An operator has accepted the loss of the position. The log goes on at `next`.
    Lost { next: u64 },
    /// The log was restored without the entry last read. The entries before `shared` are still the log's.
    Forked { shared: u64 },
    /// The change would put entries at risk, as the message says, and was not confirmed.
    Unconfirmed,
    /// The revision of a change is out of date. Only [`Client::call`](crate::Client::call) returns this.
    /// Take a new revision only if [`Error::details`] has `not_made`.
    Stale { may_have_changed: bool },
    /// A later swap took the place of this one.
    Superseded,
    /// The log was never created, or has been deleted.
    NoSuchLog,
    /// The name is taken.
    LogExists,
    /// The cluster lacks the layout's protocol.
    NoSuchProtocol,
    /// The cluster lacks a node that was named.
    NoSuchNode,
    /// The node sent a code that this release does not know. See [`Error::details`].
    Other,
}

impl Error {
    /// What went wrong.
    pub fn kind(&self) -> ErrorKind {
        let value = self.0.value;
        match self.code() {
            Code::Unknown => ErrorKind::Unknown,
            Code::Refused => ErrorKind::Refused,
            Code::WrongTail => ErrorKind::WrongTail { tail: value },
            Code::Fenced => ErrorKind::Fenced { fence: value },
            Code::Stopped => ErrorKind::Stopped,
            Code::AlreadyLanded => ErrorKind::AlreadyLanded,
            Code::Expired => ErrorKind::Expired { did_not_land: self.0.attempt_did_not_land },
            Code::TokenReused => ErrorKind::TokenReused { next: value },
            Code::OutOfSequence => ErrorKind::OutOfSequence { next: value },
            Code::TooLarge => ErrorKind::TooLarge,
            Code::Invalid => ErrorKind::Invalid,
            Code::Unauthenticated => ErrorKind::Unauthenticated,
            Code::Forbidden => ErrorKind::Forbidden,
            Code::Trimmed => ErrorKind::Trimmed { trim_point: value },
            Code::PastTail => ErrorKind::PastTail { tail: value },
            Code::Lost => ErrorKind::Lost { next: value },
            Code::Forked => ErrorKind::Forked { shared: value },
            Code::Unconfirmed => ErrorKind::Unconfirmed,
            Code::Stale => ErrorKind::Stale { may_have_changed: self.0.may_have_changed },
            Code::Superseded => ErrorKind::Superseded,
            Code::NoSuchLog => ErrorKind::NoSuchLog,
            Code::LogExists => ErrorKind::LogExists,
            Code::NoSuchProtocol => ErrorKind::NoSuchProtocol,
            Code::NoSuchNode => ErrorKind::NoSuchNode,
            _ => ErrorKind::Other,
        }
    }

    /// Whether an append that failed with this may be in the log, now or later. If so, it is there at most once.
    pub fn may_have_landed(&self) -> bool {
        use ErrorKind::*;
        self.1.0 || matches!(self.kind(), Unknown | AlreadyLanded | Expired { did_not_land: false } | Other)
    }

    /// The error as the API's message.
    pub fn details(&self) -> &api::Error {
        &self.0
    }

    pub(crate) fn new(code: Code, message: impl fmt::Display) -> Self {
        api::Error { code: code.into(), message: message.to_string(), ..Default::default() }.into()
    }

    pub(crate) fn too_old_for_tags() -> Self {
        Self::new(
            Code::Invalid,
            "tags need cluster version 5: upgrade every node, and run 'switchyard upgrade confirm'",
        )
    }

    pub(crate) fn unknown(message: impl fmt::Display) -> Self {
        Self::new(Code::Unknown, message)
    }

    pub(crate) fn invalid(message: impl fmt::Display) -> Self {
        Self::new(Code::Invalid, message)
    }

    pub(crate) fn code(&self) -> Code {
        self.0.code()
    }

    pub(crate) fn is_retryable(&self) -> bool {
        matches!(self.code(), Code::Unknown | Code::Refused)
    }

    /// As a batch's outcome, such an error says that the batch has used its token and stopped its pipeline.
    pub(crate) fn is_failed_condition(&self) -> bool {
        matches!(self.code(), Code::WrongTail | Code::Fenced | Code::Forbidden)
    }

    /// The error of the batches behind one that failed with this.
    pub(crate) fn to_stopped(&self) -> Self {
        let stopped =
            Self::new(Code::Stopped, format!("the batch was not appended, because an earlier one failed: {self}"));
        Self(stopped.0, self.1)
    }

    /// The error of a named writer that was turned away before it had learned what became of its tokens.
    pub(crate) fn unless_by_earlier_run(self) -> Self {
        Self(self.0, EarlierRun(true))
    }

    /// The error of a request that was sent, and that this keeps the client from following up.
    pub(crate) fn to_unknown(&self) -> Self {
        Self::unknown(format!("the outcome is unknown: {self}"))
    }
}

impl From<api::Error> for Error {
    fn from(mut error: api::Error) -> Self {
        let flag = error.value == 1; // An older node sets only the value.
        match error.code() {
            Code::Expired => error.attempt_did_not_land |= flag,
            Code::Refused => error.no_room_for_oldest |= flag,
            Code::NoSuchLog => error.none_reached_log |= flag,
            Code::Stale => error.may_have_changed |= flag,
            _ => {}
        }
        Self(Arc::new(error), EarlierRun(false))
    }
}

impl From<tonic::Status> for Error {
    fn from(status: tonic::Status) -> Self {
        let details = tonic_types::Status::decode(status.details()).unwrap_or_default().details;
        let ours = details.iter().find(|detail| detail.type_url.ends_with("/switchyard.v1.Error"));
        if let Some(error) = ours.and_then(|detail| api::Error::decode(&*detail.value).ok()) {
            return error.into();
        }
        // This failure comes from gRPC itself or from a proxy, and most say nothing about what happened.
        let code = match status.code() {
            tonic::Code::Unauthenticated => Code::Unauthenticated,
            tonic::Code::PermissionDenied => Code::Forbidden,
            tonic::Code::Unimplemented => Code::Invalid,
            _ => Code::Unknown,
        };
        Self::new(code, if status.message().is_empty() { status.code().description() } else { status.message() })
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.message)
    }
}

impl fmt::Debug for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {self}", self.kind())
    }
}

impl std::error::Error for Error {}
