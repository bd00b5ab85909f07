package io.github.switchyardlog;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.StreamSupport;

/**
 * A log's entries, in order, each once and without gaps. It goes on through the failure of a node,
 * and fetches only a little ahead of its caller.
 *
 * <p>One thread reads at a time, and any may close it. The read begins when it is first waited for.
 * The client's timeout bounds only the time for which the cluster does not answer. Once a reader
 * has failed, it throws that error again on every call, and never seems to have ended.
 *
 * <pre>{@code
 * try (Reader entries = log.read(Read.from(7))) {
 *   for (Entry entry : entries) {
 *     System.out.println(entry.position() + " " + entry.text());
 *   }
 * }
 * }</pre>
 */
public final class Reader implements Iterable<Entry>, AutoCloseable {
  private final Loop loop;
  private final Fetcher fetcher;
  private final Runnable onChange;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private boolean started;
  private boolean ended;
  private SwitchyardException failure;
  private volatile boolean closed;

  /** It belongs to the thread that reads. */
  private Chunk current;

  Reader(Target target, long logId, Read read, Runnable onChange) {
    this.onChange = onChange;
    loop = target.calls().loop;
    fetcher =
        new Fetcher(
            target,
            read.request.toBuilder().setLogId(logId),
            chunk -> change(() -> chunks.add(chunk)),
            error ->
                change(
                    () -> {
                      ended = true;
                      failure = error;
                    }));
  }

  private void change(Runnable change) {
    lock.lock();
    try {
      change.run();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
    onChange.run();
  }

  /**
   * Waits for the next entry. An interruption loses no entry.
   *
   * @return null at the end of the read
   * @throws CancellationException if the reader has been closed, which is not its end
   */
  public Entry next() throws InterruptedException {
    return nextBefore(Long.MAX_VALUE);
  }

  /**
   * Is {@link #next} for the entries before a position. It returns null as soon as the read has got
   * there, also by passing entries of other tags.
   *
   * <p>A position does not say which log it is of, nor whether that has been restored since. So to
   * bring a replica up to date, read {@link Read#from(Progress) from its progress} to the end.
   */
  public Entry nextBefore(long position) throws InterruptedException {
    await(position, Long.MAX_VALUE);
    return hasReached(position) && !closed && !hasFailed() ? null : take();
  }

  /** Whether all that is left to take is an error. */
  private boolean hasFailed() {
    if (hasEntry()) {
      return false;
    }
    lock.lock();
    try {
      return chunks.isEmpty() && failure != null;
    } finally {
      lock.unlock();
    }
  }

  /**
   * {@return how far the read has got, once a node has said where it starts} A read with tags gets
   * further while {@link #await} or {@link #nextBefore} waits, even if no entry comes.
   */
  public Optional<Progress> progress() {
    return Optional.ofNullable(current).map(Chunk::progress);
  }

  /**
   * Waits until {@link #next} would not wait, and returns false instead once the timeout is over.
   */
  public boolean await(Duration timeout) throws InterruptedException {
    return await(Long.MAX_VALUE, TimeUnit.NANOSECONDS.convert(timeout));
  }

  private boolean hasEntry() {
    return current != null && current.hasNext();
  }

  private boolean hasReached(long position) {
    return current != null && current.position() >= position;
  }

  private boolean await(long position, long nanos) throws InterruptedException {
    if (hasEntry()) {
      return true;
    }
    lock.lockInterruptibly();
    try {
      for (long left = nanos;
          !isReady() && !hasReached(position);
          left = changed.awaitNanos(left)) {
        if (left <= 0) {
          return false;
        }
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Whether there is an entry, an error or the end to take. */
  boolean isReady() {
    if (hasEntry()) {
      return true;
    }
    lock.lock();
    try {
      if (!started && !closed) {
        if (!loop.enter(fetcher::start)) {
          throw Loop.closedError();
        }
        started = true;
      }
      while (!hasEntry() && !chunks.isEmpty()) {
        current = chunks.remove();
        loop.enter(fetcher::madeRoom);
      }
      return hasEntry() || ended || closed;
    } finally {
      lock.unlock();
    }
  }

  /** Whether what is ready is an entry. */
  boolean isAtEntry() {
    return hasEntry() && !closed;
  }

  /** Takes what is ready. */
  Entry take() {
    if (closed) {
      throw new CancellationException("the reader is closed");
    } else if (hasEntry()) {
      return current.next();
    } else if (failure != null) {
      throw failure.again();
    }
    return null;
  }

  /**
   * {@return an iterator over the entries that have not been read yet} If the thread is
   * interrupted, it throws {@link CancellationException} and leaves the thread interrupted.
   */
  @Override
  public Iterator<Entry> iterator() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        try {
          await(Long.MAX_VALUE, Long.MAX_VALUE);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new CancellationException("the thread was interrupted");
        }
        return isAtEntry() || take() != null;
      }

      @Override
      public Entry next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return take();
      }
    };
  }

  /**
   * {@return the entries of {@link #iterator} as a stream} To close the stream closes the reader.
   */
  public java.util.stream.Stream<Entry> stream() {
    int traits = Spliterator.ORDERED | Spliterator.NONNULL;
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(iterator(), traits), false)
        .onClose(this::close);
  }

  /**
   * Ends the read. A reader that has reached its end or an error holds nothing, and need not be
   * closed.
   */
  @Override
  public void close() {
    change(
        () -> {
          closed = true;
          chunks.clear();
          loop.enter(fetcher::stop);
        });
  }
}
