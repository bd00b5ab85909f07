package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;
import static io.github.switchyardlog.SwitchyardException.unknown;

import io.github.switchyardlog.v1.Error.Code;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * What a writer and all that resume it share. It takes the callers' batches, and runs one stream
 * after another on the loop until they are answered.
 */
final class Sender {
  /**
   * An idle writer keeps no stream or connection for longer, so a client may write to any number of
   * logs.
   */
  private static final long MAX_IDLE = 10 * SECOND;

  final Target target;
  final WriterOptions options;

  /** Guards the backlog, the answers and the two flags below. */
  final ReentrantLock lock = new ReentrantLock();

  final Backlog backlog;
  final Answers answers;

  /** The loop does nothing more until it is told that the backlog is ready. */
  boolean wantsWork = true;

  private boolean closed;
  private final Condition hasRoom = lock.newCondition();

  // The rest belongs to the loop.
  final Identity identity;
  final Retry retry;
  final Shortcut shortcut;
  private final Calls calls;
  private final Scope scope = new Scope();
  private final Runnable clientClosed = () -> halt("the client was closed");
  private AppendStream stream;

  /** Whether the sender is on its way to a stream. */
  private boolean starting;

  private Future<?> idleTimer;
  private long lastWork;

  /**
   * How many identities in a row have been spent with nothing answered, and the count at the last.
   */
  private int identities;

  private long answeredBefore;

  Sender(Target target, long onlyLog, WriterOptions options) {
    this.target = target;
    this.options = options;
    calls = target.calls();
    answers =
        new Answers(
            options.name != null,
            new Callbacks(calls.loop.callbacks),
            () -> locked(hasRoom::signalAll));
    backlog = new Backlog(options, answers);
    identity = new Identity(this, onlyLog);
    retry = new Retry(calls.nodes, target.appendBudget());
    shortcut = new Shortcut(calls.router);
  }

  void locked(Runnable work) {
    lock.lock();
    try {
      work.run();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Queues a batch, and waits within the timeout while the buffer is full. If this throws, nothing
   * was queued.
   */
  Joined.Send send(Answers.Pipeline pipeline, Batch batch, boolean exposed)
      throws InterruptedException {
    Joined.Send send = offer(pipeline, batch, exposed);
    if (send != null) {
      return send;
    }
    long began = now();
    while (send == null) {
      lock.lock();
      try {
        long left = began + calls.timeout - now();
        if (left <= 0) {
          throw full(": " + calls.nodes.gaveUp(began).getMessage());
        } else if (isFull() && !closed && (pipeline.failure == null || options.independent)) {
          hasRoom.awaitNanos(left);
        }
      } finally {
        lock.unlock();
      }
      send = offer(pipeline, batch, exposed);
    }
    return send;
  }

  static SwitchyardException full(String hint) {
    return SwitchyardException.of(
        Code.REFUSED, "the batch was not sent, because the writer's buffer is full" + hint);
  }

  /**
   * Whether the writer is at rest, and its log need no longer keep its name. Any thread may ask.
   */
  boolean hasOutlivedWindow() {
    lock.lock();
    try {
      return backlog.isEmpty() && identity.hasOutlivedWindow();
    } finally {
      lock.unlock();
    }
  }

  private boolean isFull() {
    return backlog.memory() + answers.memory() >= options.bufferBytes;
  }

  /** Queues a batch, or returns null if the buffer is full. */
  Joined.Send offer(Answers.Pipeline pipeline, Batch batch, boolean exposed) {
    int size = batch.checkedSize();
    var send = new Joined.Send(exposed);
    boolean wakes;
    lock.lock();
    try {
      if (closed) {
        throw new IllegalStateException("the writer or its client is closed");
      } else if (pipeline.failure != null && !options.independent) {
        throw answers.behind(pipeline.failure);
      } else if (isFull()) {
        return null;
      }
      backlog.push(batch, size, send);
      wakes = wantsWork && backlog.isReady();
      wantsWork &= !wakes;
    } finally {
      lock.unlock();
    }
    if (wakes && !calls.loop.enter(this::wake)) {
      failAll("the client was closed");
      throw Loop.closedError();
    }
    return send;
  }

  /** Tells the callers that batches have left the backlog. The lock must be held. */
  void answered() {
    lastWork = now();
    answers.endFlushes();
    hasRoom.signalAll();
  }

  /** Stops for good, from any thread. What is unanswered fails as unknown. */
  void close() {
    locked(() -> closed = true);
    calls.loop.inside(() -> halt("the writer was closed"));
  }

  private void halt(String why) {
    scope.end();
    if (stream != null) {
      stream.cancel();
      stream = null;
      calls.router.closeStream();
    }
    rest();
    failAll(why);
  }

  private void failAll(String why) {
    locked(
        () -> {
          closed = true;
          backlog.failAll(unknown(why), unknown(why));
          backlog.buffers.clear();
          answered();
        });
  }

  private void wake() {
    if (scope.hasEnded()) {
      return;
    }
    if (idleTimer == null) {
      calls.loop.onClose.add(clientClosed);
      idleTimer = calls.loop.after(MAX_IDLE, this::checkIdle);
    }
    if (stream != null) {
      stream.pump();
    } else if (!starting) {
      start();
    }
  }

  private void checkIdle() {
    lock.lock();
    try {
      backlog.buffers.clear();
      boolean empty = backlog.isEmpty() && !starting;
      long left = empty ? lastWork + MAX_IDLE - now() : MAX_IDLE;
      if (left > 0) {
        idleTimer = calls.loop.after(left, this::checkIdle);
        return;
      }
      if (stream != null) {
        stream.finish(AppendStream.End.RESTART);
      }
      rest();
    } finally {
      lock.unlock();
    }
  }

  private void rest() {
    Loop.cancel(idleTimer);
    idleTimer = null;
    shortcut.reset();
    calls.loop.onClose.remove(clientClosed);
  }

  /** Opens the next stream, if there is anything to send. */
  private void start() {
    CompletableFuture<?> identified;
    lock.lock();
    try {
      starting = !backlog.isEmpty();
      wantsWork = !starting;
      if (!starting) {
        return;
      }
      identified = identity.establish(scope);
    } finally {
      lock.unlock();
    }
    identified
        .thenCompose(done -> shortcut.acquire(scope))
        .thenAccept(this::open)
        .exceptionally(
            error -> {
              fail(SwitchyardException.of(error));
              return null;
            });
  }

  private void open(Connection connection) {
    calls.router.openStream();
    starting = false;
    stream = new AppendStream(this, connection);
    stream.pump();
  }

  void streamEnded(AppendStream.End end) {
    Connection connection = stream.connection;
    stream = null;
    calls.router.closeStream();
    starting = true;
    if (end.spent()) {
      identity.writer = null;
      identities = answers.answered == answeredBefore ? identities + 1 : 0;
      answeredBefore = answers.answered;
      scope.sleep(calls.loop, Retry.backoff(identities), this::start);
    } else if (end.error() == null) {
      start();
    } else if (end.error().isRetryable()) {
      retry.failed(scope, connection, end.error(), this::start);
    } else {
      fail(end.error());
    }
  }

  /** Fails every batch with an error that no retry would mend. */
  private void fail(SwitchyardException cause) {
    locked(
        () -> {
          boolean replaying =
              options.name != null && (identity.logId == 0 || backlog.sequence < backlog.replayEnd);
          SwitchyardException error =
              replaying && cause.code() != Code.NO_SUCH_LOG ? cause.unlessByEarlierRun() : cause;
          backlog.failAll(error, error);
          identity.writer = null;
          starting = false;
          wantsWork = true;
          answered();
        });
  }
}
