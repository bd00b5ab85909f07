package io.github.switchyardlog;

import java.util.ArrayDeque;

/**
 * Reuses the arrays of a writer's full batches. A heavy writer's live long enough to be copied by
 * each collection of the young generation, which then stops the whole program. The writer's lock
 * guards it.
 */
final class Buffers {
  private final ArrayDeque<byte[]> free = new ArrayDeque<>();

  /** Returns an array of at least this length, and under twice that, with any contents. */
  byte[] take(int length) {
    if (length <= Joined.FULL_BYTES / 2 || length > Joined.FULL_BYTES) {
      return new byte[length];
    }
    return free.isEmpty() ? new byte[Joined.FULL_BYTES] : free.pop();
  }

  void give(byte[] array) {
    if (array.length == Joined.FULL_BYTES) {
      free.push(array);
    }
  }

  void clear() {
    free.clear();
  }
}
