package io.github.switchyardlog;

import io.github.switchyardlog.v1.Error;
import io.github.switchyardlog.v1.Error.Code;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries a writer's answers to its callers, and keeps the failures that its flushes must report.
 * The writer's lock guards it.
 */
final class Answers {
  /** What a send takes in memory until its future has been completed. */
  private static final int SEND_OVERHEAD = 48;

  /** The batches of one {@link Writer}. */
  static final class Pipeline {
    /** Their first failure, or null. */
    SwitchyardException failure;
  }

  private record Flush(long sends, Pipeline pipeline, CompletableFuture<Void> done) {}

  final Callbacks callbacks;

  /** The newest pipeline. All the earlier ones have failed. */
  Pipeline pipeline = new Pipeline();

  /** How many sends have ever been queued, and how many of those have been answered. */
  long sends;

  long answered;

  private final boolean named;
  private final Runnable onDelivery;
  private final ArrayDeque<Flush> flushes = new ArrayDeque<>();

  /** How many answers wait for the callbacks of earlier ones. */
  private final AtomicLong undelivered = new AtomicLong();

  /**
   * Set while a batch of the newest pipeline that had already landed may not be the one that did.
   */
  private SwitchyardException uncompared;

  /** The log can compare those batches only all together, by their number and a sum. */
  private long forgottenCount;

  private long forgottenSum;

  Answers(boolean named, Callbacks callbacks, Runnable onDelivery) {
    this.named = named;
    this.callbacks = callbacks;
    this.onDelivery = onDelivery;
  }

  /**
   * What the futures take in memory. A callback must not wait for the room that later ones hold.
   */
  long memory() {
    return SEND_OVERHEAD * (sends - answered + (callbacks.isInside() ? 0 : undelivered.get()));
  }

  /** Answers a batch that has left the backlog, with a position unless there is an error. */
  void give(Joined batch, long position, SwitchyardException failure) {
    // The node speaks only for one attempt, and an earlier run of a named writer may have made
    // others.
    SwitchyardException error =
        named && failure instanceof SwitchyardException.Expired
            ? SwitchyardException.of(Code.EXPIRED, failure.getMessage())
            : failure;
    if (error instanceof SwitchyardException.AlreadyLanded) {
      uncompared = compare(error);
    } else if (pipeline.failure == null) {
      pipeline.failure = error;
    }
    batch.dropEntries();
    if (batch.exposed < batch.sends.size()) {
      batch.complete(false, position, error);
    }
    if (batch.exposed > 0) {
      undelivered.addAndGet(batch.exposed);
      callbacks.execute(
          () -> {
            batch.complete(true, position, error);
            undelivered.addAndGet(-batch.exposed);
            onDelivery.run();
          });
    }
    answered += batch.sends.size();
  }

  /**
   * Counts a batch that had already landed. Returns null if all such are now known to be the ones
   * that did.
   */
  private SwitchyardException compare(SwitchyardException answer) {
    Error.Forgotten forgotten = answer.details().getForgotten();
    forgottenSum += forgotten.getPart();
    if (++forgottenCount != forgotten.getCount()) {
      return answer;
    }
    if (forgottenSum == forgotten.getSum()) {
      return null;
    }
    String message =
        "some of the "
            + forgottenCount
            + " batches that have no position are not in the log, since an earlier run used their tokens for others";
    return SwitchyardException.of(
        Error.newBuilder()
            .setCode(Code.TOKEN_REUSED)
            .setMessage(message)
            .setValue(answer.details().getValue())
            .build());
  }

  /**
   * Gives the outcome of a pipeline once every send so far has been answered. No caller may get the
   * future.
   */
  CompletableFuture<Void> flush(Pipeline of) {
    while (!flushes.isEmpty() && flushes.getLast().done.isDone()) {
      flushes.removeLast(); // Its caller has given up.
    }
    var flush = new Flush(sends, of, new CompletableFuture<>());
    flushes.add(flush);
    endFlushes();
    return flush.done;
  }

  void endFlushes() {
    while (!flushes.isEmpty() && flushes.element().sends <= answered) {
      Flush flush = flushes.remove();
      SwitchyardException failure =
          flush.pipeline.failure != null ? flush.pipeline.failure : uncompared;
      if (failure == null) {
        flush.done.complete(null);
      } else {
        flush.done.completeExceptionally(failure);
      }
    }
  }

  /**
   * The error of a batch that is not sent because an earlier one has failed. A log that has
   * forgotten a named writer has also forgotten whether an earlier run landed this batch.
   */
  SwitchyardException behind(SwitchyardException cause) {
    return named && cause.code() == Code.EXPIRED ? cause.again() : cause.toStopped();
  }

  /** Returns the newest pipeline, which is a new one if the last has failed. */
  Pipeline resume() {
    if (pipeline.failure == null) {
      pipeline.failure = uncompared;
    }
    uncompared = null;
    if (pipeline.failure != null) {
      pipeline = new Pipeline();
    }
    return pipeline;
  }
}
