package io.github.switchyardlog;

import java.util.concurrent.Future;

/**
 * The lifetime of some work on the loop that waits for one thing at a time. Once the scope has
 * ended, that wait is withdrawn, and its future never completes.
 */
final class Scope {
  private Runnable withdraw = () -> {};
  private boolean ended;

  /** Says how to withdraw the wait that has just begun. */
  void waits(Runnable withdraw) {
    this.withdraw = withdraw;
    if (ended) {
      withdraw.run();
    }
  }

  /** Runs a task after so many nanoseconds, unless the scope ends first. */
  void sleep(Loop loop, long delay, Runnable task) {
    if (ended) {
      return;
    }
    if (delay <= 0) {
      task.run();
    } else {
      Future<?> timer = loop.after(delay, task);
      waits(() -> Loop.cancel(timer));
    }
  }

  boolean hasEnded() {
    return ended;
  }

  void end() {
    ended = true;
    withdraw.run();
  }
}
