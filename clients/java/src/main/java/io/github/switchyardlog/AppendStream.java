package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;
import static io.github.switchyardlog.SwitchyardException.unknown;

import io.github.switchyardlog.v1.AppendStreamRequest;
import io.github.switchyardlog.v1.AppendStreamResponse;
import io.github.switchyardlog.v1.Error;
import io.github.switchyardlog.v1.Error.Code;
import io.github.switchyardlog.v1.LogGrpc;
import io.github.switchyardlog.v1.Outcome;
import java.util.function.LongUnaryOperator;

/**
 * One of a writer's streams: what goes on it, and what its answers and its end mean for the
 * backlog.
 */
final class AppendStream {
  /** A node that answers a question by itself speaks of this long before. */
  private static final long ANSWER_AGE = SECOND;

  /** It may do so only for a writer that has been idle for less than this. */
  private static final long MAX_ASK_IDLE = 60 * SECOND;

  /**
   * Why a stream has ended.
   *
   * @param error null if it was through no fault of the node
   * @param spent the writer needs a new identity, and nothing is unresolved under the old one
   */
  record End(SwitchyardException error, boolean spent) {
    static final End RESTART = new End(null, false);
    static final End SPENT = new End(null, true);

    static End failed(SwitchyardException error) {
      return new End(error, false);
    }
  }

  final Connection connection;

  private final Sender sender;
  private final Backlog backlog;
  private final Identity identity;
  private final boolean named;
  private final LongUnaryOperator leastFence;
  private final Exchange<AppendStreamRequest, AppendStreamResponse> exchange;

  /** What the next request must begin with, or null. */
  private AppendStreamRequest.Builder greeting;

  /** The greeting has asked for the stream's ID, which has not come yet. */
  private boolean binding;

  private boolean heard;

  /** The log takes nothing more from this identity. */
  private boolean spent;

  /**
   * The stream is ending so that the writer can renew its epoch, or move to the sequencer's node.
   */
  private boolean closing;

  private boolean halfClosed;

  /**
   * When the stream asked whether the log knows the writer, until that is answered, or else zero.
   */
  private long asked;

  /** When the stream began to wait for its next answer, or zero. */
  private long waitBegan;

  AppendStream(Sender sender, Connection connection) {
    this.sender = sender;
    this.connection = connection;
    backlog = sender.backlog;
    identity = sender.identity;
    named = sender.options.name != null;
    leastFence =
        generation ->
            sender.target.terms().leastFence(sender.target.name(), identity.logId, generation);
    greeting =
        AppendStreamRequest.newBuilder()
            .setLog(sender.target.name())
            .setWriter(identity.writer)
            .setBind(identity.binds);
    exchange =
        new Exchange<>(connection, LogGrpc.getAppendStreamMethod(), this::responded, this::ended);
    exchange.onReady = this::pump;
    exchange.request(Integer.MAX_VALUE);
  }

  /**
   * Sends what is ready, for as long as the connection takes it. The copying is done outside the
   * lock.
   */
  void pump() {
    while (true) {
      AppendStreamRequest.Builder request;
      sender.lock.lock();
      try {
        request = closing || greeting == null && !exchange.isReady() ? null : nextRequest();
        sender.wantsWork = !backlog.isReady();
        if (!backlog.isEmpty() || closing) { // The node owes an idle stream nothing.
          waitBegan = waitBegan == 0 ? now() : waitBegan;
          exchange.expect(sender.retry.stretched(Connection.SILENCE), true);
        }
      } finally {
        sender.lock.unlock();
      }
      if (request == null) {
        break;
      }
      exchange.send(request.build());
    }
    if (closing && !halfClosed) {
      halfClosed = true;
      exchange.halfClose();
    }
  }

  private AppendStreamRequest.Builder nextRequest() {
    // New batches wait for the stream's ID, and name it. A proxy that repeats the stream then lands
    // none by the copy, so a batch that counts as having had one attempt has had no other. Those
    // that may have landed already never count so again, and so they go with the greeting.
    if (greeting != null && greeting.getBind()) {
      binding = true;
      AppendStreamRequest.Builder request = begin();
      if (backlog.isUnresolved() && backlog.isReady()) {
        backlog.take(request, 0, leastFence);
      }
      return request;
    }
    if (binding || asked != 0 || !backlog.isReady()) {
      return null;
    }
    boolean unresolved = backlog.isUnresolved();
    boolean aged = identity.isAged();
    // Only so many of the oldest batches may have a first attempt. The others would expire with the
    // unresolved.
    int mayBegin =
        spent || unresolved && aged
            ? 0
            : !named && identity.wasAway() ? backlog.covered : backlog.size();
    if (unresolved && backlog.mustWait(mayBegin)) {
      return null;
    }
    // The first request goes in any case, or a round trip of half the window would stop the writer
    // for good.
    if (greeting == null && !unresolved && aged) {
      closing = true;
      return null;
    }
    AppendStreamRequest.Builder request = begin();
    if (backlog.mustWait(mayBegin)) {
      asked = now();
      backlog.covered = backlog.size();
      return request
          .addBatches(Identity.QUESTION)
          .setIndependent(true)
          .setOnlyAsks(identity.idle() < MAX_ASK_IDLE);
    }
    backlog.take(request, mayBegin, leastFence);
    return request;
  }

  private AppendStreamRequest.Builder begin() {
    AppendStreamRequest.Builder request =
        greeting == null ? AppendStreamRequest.newBuilder() : greeting;
    greeting = null;
    return request;
  }

  private void responded(AppendStreamResponse response) {
    if (response.getStreamId() != 0) {
      greeting = AppendStreamRequest.newBuilder().setStreamId(response.getStreamId());
      binding = false;
      pump();
      return;
    }
    heard = true;
    connection.hear(response.getRouting());
    End end = null;
    long before;
    long after;
    sender.lock.lock();
    try {
      backlog.crowded = response.getCrowded();
      before = backlog.memory();
      for (int i = 0; i < response.getOutcomesCount() && end == null; i++) {
        end = settle(response.getOutcomes(i));
      }
      after = backlog.memory();
      sender.answered();
    } finally {
      sender.lock.unlock();
    }
    if (end != null) {
      finish(end);
      return;
    }
    closing |= sender.shortcut.note(connection, response, before, after);
    if (response.getOutcomesCount() > 0) {
      sender.retry.succeeded(now() - waitBegan);
    }
    waitBegan = 0;
    pump();
  }

  /** Gives the oldest batch its answer, if that is final. Returns null if the stream goes on. */
  private End settle(Outcome outcome) {
    SwitchyardException error =
        outcome.hasError() ? SwitchyardException.of(outcome.getError()) : null;
    if (error != null && error.isRetryable()) {
      return End.failed(error);
    }
    boolean expired = error instanceof SwitchyardException.Expired;
    if (asked != 0) {
      if (expired) {
        return End.SPENT;
      }
      identity.checked = asked - (error == null ? ANSWER_AGE : 0);
      asked = 0;
      return null;
    }
    if (!backlog.hasSent()) {
      return End.failed(unknown("the node answered a batch that it was not sent"));
    }
    if (backlog.attempts() == 1) {
      if (expired && !named && error.details().getAttemptDidNotLand()) {
        return End
            .SPENT; // This batch never landed, so none behind it did, and all can take new tokens.
      }
      // So can they if a restore has set the name's count back while its writer was idle.
      if (error instanceof SwitchyardException.OutOfSequence
          && identity.keptNameAt == backlog.sequence) {
        return End.SPENT;
      }
    } else if (expired) {
      error =
          SwitchyardException.of(
              Code.EXPIRED, error.getMessage()); // The node speaks only for the last attempt.
    } else if (error instanceof SwitchyardException.OutOfSequence) {
      error =
          error.toUnknown(); // An earlier attempt lands if the numbers before it are used first.
    }
    Joined batch = backlog.pop();
    identity.used(batch.firstSent);
    if (error == null) {
      batch.recycle(backlog.buffers);
      backlog.confirmed = backlog.sequence;
      identity.checked = batch.lastSent; // A log that has forgotten a writer gives it no position.
    }
    sender.answers.give(batch, outcome.getPosition(), error);
    if (error != null && error.code() != Code.ALREADY_LANDED) {
      boolean answersDue = backlog.hasSent();
      if (sender.options.independent) {
        spent |= expired || !(named || error.isFailedCondition());
      } else if (!backlog.stopAfter(error)) {
        return End.SPENT;
      } else if (answersDue) {
        return End.RESTART;
      }
    }
    return spent && !backlog.isUnresolved() ? End.SPENT : null;
  }

  private void ended(SwitchyardException error) {
    finish(
        error != null
            ? End.failed(error)
            : closing ? End.RESTART : End.failed(unknown(Connection.ENDED)));
  }

  /** Ends the stream, makes every batch due again, and has the sender go on. */
  void finish(End end) {
    cancel();
    End concluded;
    sender.lock.lock();
    try {
      concluded = end.error == null ? end : conclude(end.error);
      backlog.rewind();
      if (asked != 0) {
        backlog.covered = 0;
      }
      sender.wantsWork = false;
      sender.answered();
    } finally {
      sender.lock.unlock();
    }
    sender.streamEnded(concluded);
  }

  void cancel() {
    exchange.cancel();
  }

  /** Notes what the failure of the stream says about the batches that it has not answered. */
  private End conclude(SwitchyardException error) {
    if (error.code() == Code.INVALID && !identity.takesTags && backlog.hasSentTags()) {
      // A cluster without tags has answered all that it took. An older node says only that a
      // number is wrong.
      backlog.turnedAway();
      return End.failed(SwitchyardException.tooOldForTags());
    }
    Error details = error.details();
    if (error.code() == Code.REFUSED && details.getNoRoomForOldest()) {
      backlog.refused();
    } else if (error.code() == Code.NO_SUCH_LOG
        ? details.getNoneReachedLog()
        : !error.isRetryable() && !heard) {
      // A log may be deleted just after it took a batch. Any other error that comes first is a
      // refusal.
      backlog.turnedAway();
    }
    if (details.getAtStoredQuota() && backlog.divide()) {
      return End.SPENT;
    }
    // A stream ends as expired if its node has only a copy of the writer's log.
    if (identity.roams() && (error.code() == Code.NO_SUCH_LOG || error.code() == Code.EXPIRED)) {
      // What may have landed in the deleted log, and been read there, must not land again in the
      // next.
      while (backlog.isUnresolved()) {
        sender.answers.give(backlog.pop(), 0, error.toUnknown());
      }
      return End.SPENT;
    }
    return End.failed(error);
  }
}
