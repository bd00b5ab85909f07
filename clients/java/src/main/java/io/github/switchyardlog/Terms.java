package io.github.switchyardlog;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps the terms that a client has won from counting in a later log of the same name.
 *
 * <p>Suppose that a leader's log is deleted and made again. The new log's fence may start at zero,
 * so the leader's next batch would land there, and might depose that log's own leader. A batch
 * names only a fence and a generation, so the client remembers which log those came from. Any other
 * log is sent the batch with {@link #NO_GENERATION}, and fails it in its turn.
 */
final class Terms {
  /** No log reaches this generation, which is the highest unsigned number. */
  static final long NO_GENERATION = -1;

  private record Won(long fence, long logId) {}

  private record Key(String log, long generation) {}

  /** The term with the highest fence, by the log's name and the generation. */
  private final Map<Key, Won> highest = new HashMap<>();

  void won(String log, long logId, long generation, long fence) {
    highest.merge(
        new Key(log, generation),
        new Won(fence, logId),
        (old, next) -> Long.compareUnsigned(next.fence, old.fence) > 0 ? next : old);
  }

  /**
   * The lowest fence that cannot be that of a term in another log, or zero if there was no such
   * term.
   */
  long leastFence(String log, long logId, long generation) {
    Won won = highest.get(new Key(log, generation));
    return won == null || won.logId == logId ? 0 : won.fence == -1 ? -1 : won.fence + 1;
  }
}
