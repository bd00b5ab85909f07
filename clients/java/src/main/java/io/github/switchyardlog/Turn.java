package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.MILLISECOND;
import static io.github.switchyardlog.Loop.SECOND;

/**
 * When a client that has no spare makes one.
 *
 * <p>When a node is lost, thousands of clients need a new spare, and each waits for its turn, which
 * may be seconds away. If a second node freezes meanwhile, only a new spare could say so. So a
 * client whose answer is overdue takes its turn early. A slow cluster must not bring all the turns
 * forward, so an answer is overdue only if it takes far longer than the last did.
 */
final class Turn {
  /** The shortest wait that brings a turn forward. */
  private static final long OVERDUE_ANSWER = 40 * MILLISECOND;

  /** Beyond that, a wait counts so many times towards the turn. */
  private static final int HURRY_FACTOR = 32;

  /** An answer may take so many times as long as the last. */
  private static final int SLOW_FACTOR = 3;

  /** That allowance halves for each of these between them. */
  private static final long SLOW_HALF_LIFE = 2 * SECOND;

  long due;

  /** A wait that began before this is the failover's own doing, and does not count. */
  private final long opens;

  private long lastAnswer;
  private long lastWait;

  Turn(long opens, long due) {
    this.opens = opens;
    this.due = due;
    lastAnswer = opens;
  }

  /**
   * When to take the turn if an answer that has been owed since a time has still not come, or zero.
   */
  long early(long owed) {
    if (owed < opens) {
      return 0;
    }
    long allowance =
        SLOW_FACTOR * lastWait >> Math.min(63, Math.max(0, owed - lastAnswer) / SLOW_HALF_LIFE);
    return owed + Math.max(OVERDUE_ANSWER, allowance) + Math.max(0, due - owed) / HURRY_FACTOR;
  }

  /** Notes an answer that had been owed since a time. */
  void answered(long owed, long now) {
    lastAnswer = now;
    lastWait = now - owed;
  }
}
