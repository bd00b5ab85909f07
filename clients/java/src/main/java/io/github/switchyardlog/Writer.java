package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.now;
import static io.github.switchyardlog.SwitchyardException.unknown;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Appends to one log, in order and at most once, with many appends in flight. Threads may share it.
 *
 * <p>Batches land in the order in which they were queued, perhaps with other writers' between them.
 * The writer holds each until it is answered, for as long as that takes.
 *
 * <p>A writer is a pipeline, which stops for good at its first failure: the batches behind that one
 * fail with {@link SwitchyardException.Stopped}, as does every later send, and every {@link #flush}
 * throws the failure. To go on, take another writer from {@link #resume}. So batches that each
 * expect the tail which the last one leaves make a write-ahead log without holes.
 *
 * <p>A writer completes its futures in order, on a thread that does no I/O and holds no lock. A
 * stage may block, and may make any blocking call, but it holds up the writer's later futures, and
 * so must not wait for one of those.
 */
public final class Writer implements AutoCloseable {
  private final Sender sender;
  private final Answers.Pipeline pipeline;
  private final Calls calls;
  private final AtomicBoolean closed = new AtomicBoolean();

  Writer(Sender sender, Answers.Pipeline pipeline) {
    this.sender = sender;
    this.pipeline = pipeline;
    calls = sender.target.calls();
  }

  /**
   * Queues a copy of a batch. It waits only while the buffer is full. If it throws, the batch is
   * not appended and uses no token.
   *
   * @return the position of the first entry, once that is durable. The future has no timeout, and
   *     to cancel it does not take the batch back
   * @throws SwitchyardException if the batch is too large, the pipeline has stopped, or the buffer
   *     stays full for the client's timeout
   */
  public CompletableFuture<Long> send(Batch batch) throws InterruptedException {
    return sender.send(pipeline, batch, true);
  }

  /** Is {@link #send(Batch)} for one entry. */
  public CompletableFuture<Long> send(byte[] entry) throws InterruptedException {
    return send(Batch.of(entry));
  }

  /**
   * Sends a batch, and returns the position of its first entry once it is durable. After an
   * interruption or the client's timeout, the batch may still land, whole and at most once.
   */
  public long append(Batch batch) throws InterruptedException {
    long began = now();
    return calls.inTime(sender.send(pipeline, batch, false), began);
  }

  /**
   * Is {@link #append} without blocking. If the buffer is full, the future fails at once with
   * {@link SwitchyardException.Refused}. A pipeline could go on past that unnoticed, so only {@link
   * Log} offers this.
   */
  CompletableFuture<Long> appendAsync(Batch batch) {
    try {
      Joined.Send send = sender.offer(pipeline, batch, true);
      return send == null ? CompletableFuture.failedFuture(Sender.full("")) : calls.bounded(send);
    } catch (SwitchyardException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  /**
   * Waits until every batch sent so far has its answer and its future is complete, and returns only
   * if all have landed. An interruption or the client's timeout changes nothing.
   *
   * <p>Once a batch of this writer has failed, every flush throws that first failure, whoever sent
   * the batch and whoever has been told of it. Only their futures say which others have landed.
   *
   * <p>{@link SwitchyardException.AlreadyLanded} stops nothing, but a flush throws it until the log
   * has compared all the batches that got it with those that used their tokens. If some differ, it
   * throws {@link SwitchyardException.TokenReused}. The log compares them at the last of them, and
   * only if the replay began where the name or its latest run did. {@link #resume} goes on without
   * that.
   */
  public void flush() throws InterruptedException {
    long began = now();
    CompletableFuture<Void> flushed =
        sender.answers.callbacks.isInside() ? answered() : delivered();
    try {
      calls.inTime(flushed, began);
    } finally {
      flushed.cancel(false);
    }
  }

  /** Is {@link #flush} without blocking. */
  public CompletableFuture<Void> flushAsync() {
    return calls.bounded(delivered());
  }

  private CompletableFuture<Void> answered() {
    sender.lock.lock();
    try {
      return sender.answers.flush(pipeline);
    } finally {
      sender.lock.unlock();
    }
  }

  private CompletableFuture<Void> delivered() {
    CompletableFuture<Void> answered = answered();
    var delivered = new CompletableFuture<Void>();
    answered.whenCompleteAsync(Calls.relayTo(delivered), sender.answers.callbacks);
    delivered.whenComplete((done, error) -> answered.cancel(false));
    return delivered;
  }

  /**
   * Returns a writer that goes on after this one's failure, in the same log and generation, and
   * with the next unused token. If there has been no failure, it returns this one.
   *
   * <p>This writer stays failed, and need not be closed. So a thread that still uses it can neither
   * send past a failure that it has not seen, nor have a flush succeed because another thread has
   * dealt with that failure.
   */
  public Writer resume() {
    sender.lock.lock();
    try {
      Answers.Pipeline next = sender.answers.resume();
      return next == pipeline ? this : new Writer(sender, next);
    } finally {
      sender.lock.unlock();
    }
  }

  /**
   * Flushes the writer, and then stops it. It does nothing to a writer that has been closed or
   * resumed.
   *
   * @throws SwitchyardException if the flush fails. An interruption gives {@link
   *     SwitchyardException.Unknown}, and leaves the thread interrupted
   */
  @Override
  public void close() {
    if (isResumed() || closed.getAndSet(true)) {
      return;
    }
    try {
      flush();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw unknown("the writer was interrupted as it closed, and its last batches may not land");
    } finally {
      abort();
    }
  }

  /**
   * Stops the writer at once, unless it has been resumed. Its unanswered batches fail with {@link
   * SwitchyardException.Unknown}, and the oldest of them may land.
   */
  public void abort() {
    closed.set(true);
    if (!isResumed()) {
      sender.close();
    }
  }

  private boolean isResumed() {
    sender.lock.lock();
    try {
      return sender.answers.pipeline != pipeline;
    } finally {
      sender.lock.unlock();
    }
  }
}
