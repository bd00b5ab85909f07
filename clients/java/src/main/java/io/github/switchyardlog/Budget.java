package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;

/**
 * Rations retries, so that an overload ends when its cause does.
 *
 * <p>A retry after a refusal or a stall takes a credit, and waits while there is none. Credits come
 * with time and with success. A retry that succeeds earns more than it took, so the calls that wait
 * go through ever faster once they can.
 */
final class Budget {
  private static final double MAX_CREDITS = 100;
  private static final double PER_SECOND = 10;
  private static final double PER_CALL = 0.1;
  private static final double PER_RETRY = 2;

  private double credits = MAX_CREDITS;
  private long counted = now();

  /** Takes a credit, and returns false instead if there is none. */
  boolean spend() {
    long now = now();
    credits = Math.min(MAX_CREDITS, credits + PER_SECOND * (now - counted) / SECOND);
    counted = now;
    if (credits < 1) {
      return false;
    }
    credits--;
    return true;
  }

  void earn(boolean byRetry) {
    credits += byRetry ? PER_RETRY : PER_CALL;
  }
}
