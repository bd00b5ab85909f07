package io.github.switchyardlog;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/** Runs a caller's code in order, on a pool's threads and under no lock. */
final class Callbacks implements Executor {
  private final Executor pool;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean running;
  private volatile Thread runner;

  Callbacks(Executor pool) {
    this.pool = pool;
  }

  /** Queues a task. None runs after one that has thrown. */
  @Override
  public synchronized void execute(Runnable task) {
    tasks.add(task);
    if (!running) {
      pool.execute(this::drain);
      running = true;
    }
  }

  /**
   * Whether the calling thread is inside one of the tasks, and so must not wait for a later one.
   */
  boolean isInside() {
    return runner == Thread.currentThread();
  }

  private void drain() {
    for (Runnable task = next(); task != null; task = next()) {
      task.run();
      Thread.interrupted(); // One caller's interruption is not the next one's.
    }
  }

  private synchronized Runnable next() {
    Runnable task = tasks.poll();
    running = task != null;
    runner = running ? Thread.currentThread() : null;
    return task;
  }
}
