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
            match connection.answer(retry.stretched(owed_after), async { Ok(answer.await?) }).await {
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
    /// A request may be repeated on its way, unknown to the client. So it takes a new revision only when a node has
    /// proved that the change was not made with the old one. Otherwise another caller may have undone the change since.
    pub async fn change<T, F: Answer<T>>(
        &self,
        log: Option<(&str, u64)>,
        send: impl Fn(Channel, Guard) -> F,
    ) -> Result<T> {
        let (mut log_id, mut rounds) = (log.map(|(_, id)| id).filter(|&id| id != 0), 0);
        let id = unique_id();
        self.in_time(async {
            loop {
                let (revision, log_id) = if let Some((log, _)) = log {
                    let found = self.identify(log).await?;
                    (found.revision, *log_id.get_or_insert(found.log_id))
                } else {
                    let request = api::GetRevisionRequest::default;
                    (self.call(|node| async move { node.log().get_revision(request()).await }).await?.revision, 0)
                };
                let (attempt, mut sent) = (Some(api::Attempt { revision, id, ..Default::default() }), 0);
                let outcome = self.retrying(STALL, |node| {
                    sent += 1;
                    send(node, Guard { attempt, log_id })
                });
                match outcome.await {
                    Err(error) if error.details().not_made => {}
                    outcome => return outcome.map_err(|error| of_all_attempts(error, sent > 1)),
                }
                rounds += 1;
                sleep(backoff(rounds)).await;
            }
        })
        .await
    }
}

/// The error of a change, given that of its last attempt.
fn of_all_attempts(error: Error, retried: bool) -> Error {
    match error.kind() {
        ErrorKind::Stale { .. } => Error::unknown(
            "the outcome is unknown: the same thing has been changed meanwhile, perhaps after this change was made; \
             see how it stands, and repeat the call if it is still wanted",
        ),
        // The credentials were good for the revision, and so perhaps for a copy of the change.
        ErrorKind::Unauthenticated => Error::unknown(format!("the outcome is unknown: {error}")),
        // An earlier attempt may have had another access token.
        ErrorKind::Forbidden if retried => Error::unknown(format!("the outcome is unknown: {error}")),
        _ => error,
    }
}

/// A number from the system's generator, which no other client will draw. It is never zero.
pub(crate) fn unique_id() -> u64 {
    let mut bytes = [0; 8];
    aws_lc_rs::default_provider().secure_random.fill(&mut bytes).expect("the system gives random numbers");
    u64::from_le_bytes(bytes) | 1
}
