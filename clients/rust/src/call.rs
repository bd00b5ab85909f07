//! Calls that have one request and one answer.

use std::time::Duration;

use tokio::time::sleep;
use tonic::{Response, Status};

use crate::{
    Channel, Error, ErrorKind, Result, api,
    connection::{SILENCE, STALL},
    retry::{Retry, backoff},
    router::Router,
    rustls::crypto::aws_lc_rs,
};

/// One attempt at a call.
pub(crate) trait Answer<T>: Future<Output = Result<Response<T>, Status>> {}

impl<T, F: Future<Output = Result<Response<T>, Status>>> Answer<T> for F {}

/// What keeps an attempt at a change from being made late, or to a later log of the same name.
#[derive(Clone, Copy)]
pub(crate) struct Guard {
    pub attempt: Option<api::Attempt>,
    pub log_id: u64,
}

impl Router {
    /// Makes attempts at the active node, one at a time, until one has a final answer.
    pub async fn retrying<T, F: Answer<T>>(
        &self,
        owed_after: Duration,
        mut attempt: impl FnMut(Channel) -> F,
    ) -> Result<T> {
        let mut retry = Retry::new(&self.nodes, &self.budget);
        loop {
            let connection = self.acquire().await?;
            let answer = Box::pin(attempt(connection.channel.clone())); // This keeps the callers' futures small.
            match connection.response(retry.stretched(owed_after), async { Ok(answer.await?) }).await {
                Ok(answer) => {
                    connection.hear(None);
                    retry.succeeded(Duration::ZERO);
                    return Ok(answer.into_inner());
                }
                Err(error) if error.is_retryable() => retry.failed(&connection, error).await,
                Err(error) => return Err(error),
            }
        }
    }

    /// Makes a call that is safe to repeat, within the client's timeout.
    pub async fn call<T, F: Answer<T>>(&self, attempt: impl FnMut(Channel) -> F) -> Result<T> {
        self.in_time(self.retrying(2 * SILENCE, attempt)).await
    }

    /// Checks a log's tail, for as long as that takes.
    pub async fn bounds(&self, log: &str) -> Result<api::TailResponse> {
        let request = || api::TailRequest { log: log.into(), ..Default::default() };
        self.retrying(SILENCE, |node| async move { node.log().tail(request()).await }).await
    }

    pub async fn identify(&self, log: &str) -> Result<api::IdentifyResponse> {
        let request = || api::IdentifyRequest { log: log.into(), ..Default::default() };
        self.call(|node| async move { node.log().identify(request()).await }).await
    }

    /// Makes a change, with a revision from before it and with the ID of `log` if that is given. An ID of zero
    /// stands for that of the log which has the name now.
    ///
    /// It takes a new revision for as long as other changes come between the two, but not after an attempt that had no
    /// answer. That attempt may have made the change, and another caller may have undone it since.
    pub async fn change<T, F: Answer<T>>(
        &self,
        log: Option<(&str, u64)>,
        send: impl Fn(Channel, Guard) -> F,
    ) -> Result<T> {
        let (mut log_id, mut rounds) = (log.map(|(_, id)| id).filter(|&id| id != 0), 0);
        self.in_time(async {
            loop {
                let (revision, log_id) = if let Some((log, _)) = log {
                    let found = self.identify(log).await?;
                    (found.revision, *log_id.get_or_insert(found.log_id))
                } else {
                    let request = api::GetRevisionRequest::default;
                    (self.call(|node| async move { node.log().get_revision(request()).await }).await?.revision, 0)
                };
                let mut attempts = 0;
                let outcome = self.retrying(STALL, |node| {
                    attempts += 1;
                    let attempt = api::Attempt { revision, first: attempts == 1, ..Default::default() };
                    send(node, Guard { attempt: Some(attempt), log_id })
                });
                match outcome.await {
                    Err(error) if error.kind() == (ErrorKind::Stale { may_have_changed: false }) && attempts == 1 => {}
                    Err(error) if matches!(error.kind(), ErrorKind::Stale { .. }) => {
                        return Err(Error::unknown(
                            "the outcome is unknown: an attempt had no answer, and the same thing may have been \
                             changed since; see how it stands, and repeat the call if it is still wanted",
                        ));
                    }
                    outcome => return outcome.map_err(|error| after_attempts(attempts, error)),
                }
                rounds += 1;
                sleep(backoff(rounds)).await;
            }
        })
        .await
    }
}

/// The error of a change, given that of its last attempt. A node that turns the caller away speaks only for that one.
fn after_attempts(attempts: usize, error: Error) -> Error {
    match error.kind() {
        ErrorKind::Unauthenticated | ErrorKind::Forbidden if attempts > 1 => {
            Error::unknown(format!("the outcome is unknown: {error}"))
        }
        _ => error,
    }
}

/// A number from the system's generator, which no other client will draw. It is never zero.
pub(crate) fn unique_id() -> u64 {
    let mut bytes = [0; 8];
    aws_lc_rs::default_provider().secure_random.fill(&mut bytes).expect("the system gives random numbers");
    u64::from_le_bytes(bytes) | 1
}
