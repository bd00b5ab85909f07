package io.github.switchyardlog;

import java.util.Objects;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives one subscriber the entries of its own read, as it asks for them. It holds no thread while
 * it waits.
 */
final class Feed implements Flow.Subscription {
  private final Flow.Subscriber<? super Entry> subscriber;
  private final Callbacks callbacks;
  private final Reader reader;
  private final AtomicLong demand = new AtomicLong();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private volatile boolean done;
  private volatile IllegalArgumentException misuse;

  Feed(Target target, long logId, Read read, Flow.Subscriber<? super Entry> subscriber) {
    this.subscriber = Objects.requireNonNull(subscriber);
    callbacks = new Callbacks(target.calls().loop.callbacks);
    reader = new Reader(target, logId, read, this::schedule);
  }

  void start() {
    callbacks.execute(() -> guard(() -> subscriber.onSubscribe(this)));
    schedule();
  }

  @Override
  public void request(long entries) {
    if (entries <= 0) {
      misuse =
          new IllegalArgumentException(
              "a subscriber must request at least one entry, and not " + entries);
    } else {
      demand.accumulateAndGet(entries, (a, b) -> a + b < 0 ? Long.MAX_VALUE : a + b);
    }
    schedule();
  }

  @Override
  public void cancel() {
    done = true;
    reader.close();
  }

  private void schedule() {
    if (!done && !scheduled.getAndSet(true)) {
      callbacks.execute(() -> guard(this::drain));
    }
  }

  private void drain() {
    scheduled.set(false);
    while (!done) {
      if (misuse != null) {
        throw misuse;
      } else if (!reader.isReady() || reader.isAtEntry() && demand.get() == 0) {
        return;
      }
      Entry entry = reader.take();
      if (entry == null) {
        cancel();
        subscriber.onComplete();
      } else {
        demand.decrementAndGet();
        subscriber.onNext(entry);
      }
    }
  }

  /**
   * Ends the subscription with the read's error or the subscriber's own, as a SubmissionPublisher
   * does.
   */
  private void guard(Runnable signals) {
    try {
      signals.run();
    } catch (Throwable error) {
      if (!done) {
        cancel();
        subscriber.onError(error);
      }
    }
  }
}
