package io.github.switchyardlog;

import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A client's one thread for I/O, timers and decisions. It never runs a caller's code.
 *
 * <p>The connections, the router and every call's progress belong to this thread, so they need no
 * locks, and a response leads to the next request without a change of thread.
 */
final class Loop {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1000 * MILLISECOND;

  /** This puts the time zero, which stands for never, long in the past. */
  private static final long ORIGIN = System.nanoTime() - 86_400 * SECOND;

  /** Runs the callers' code. Its threads end when they are idle. */
  final Executor callbacks =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          5,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("switchyard-callbacks", true));

  final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("switchyard-io", true), NioIoHandler.newFactory());
  private final EventLoop thread = group.next();

  /** What to run if the client is closed, for each thing that is under way. */
  final Set<Runnable> onClose = new LinkedHashSet<>();

  private boolean closed;

  /** The time in nanoseconds, which is above zero. */
  static long now() {
    return System.nanoTime() - ORIGIN;
  }

  /** Queues a task from any thread, and returns false instead if the client is closed. */
  synchronized boolean enter(Runnable task) {
    if (!closed) {
      thread.execute(task);
    }
    return !closed;
  }

  /** Runs a task at once if this is the loop's thread, and otherwise queues it. */
  void inside(Runnable task) {
    if (thread.inEventLoop()) {
      task.run();
    } else {
      enter(task);
    }
  }

  /** Queues a task, even while the client is closing. Only a loop that has ended drops it. */
  void soon(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException ended) {
      // Every call has had its failure by now.
    }
  }

  /** Runs a task after so many nanoseconds, unless the client is closed by then. */
  synchronized Future<?> after(long delay, Runnable task) {
    return closed
        ? CompletableFuture.completedFuture(null)
        : thread.schedule(task, delay, TimeUnit.NANOSECONDS);
  }

  /** Cancels a timer, if there is one. */
  static void cancel(Future<?> timer) {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  /** Fails all that is under way, and ends the thread once the sockets have had time to close. */
  void close() {
    var failed = new CompletableFuture<Void>();
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      thread.execute(
          () -> {
            try {
              List.copyOf(onClose).forEach(Runnable::run);
            } finally {
              failed.complete(null);
              group.shutdownGracefully(100, 2000, TimeUnit.MILLISECONDS);
            }
          });
    }
    failed.join();
  }

  static IllegalStateException closedError() {
    return new IllegalStateException("the client is closed");
  }
}
