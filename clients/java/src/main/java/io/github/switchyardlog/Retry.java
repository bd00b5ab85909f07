package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.MILLISECOND;

import io.github.switchyardlog.v1.Error.Code;
import java.util.concurrent.ThreadLocalRandom;

/** Follows the failures of one call since it last made progress, and says when to make it again. */
final class Retry {
  private static final int LONGEST_BACKOFF = 8;

  /** This is enough for the largest entry at 100 kbit/s. */
  private static final int MAX_STRETCH = 64;

  private final Nodes nodes;
  private final Budget budget;

  /** Whether the last attempt took a credit. */
  private boolean paid;

  private int failures;
  private int refusals;
  private int stretch = 1;

  Retry(Nodes nodes, Budget budget) {
    this.nodes = nodes;
    this.budget = budget;
  }

  /**
   * Lengthens a wait that has proved too short. Only a whole message counts as hearing from a node,
   * and on a slow link a large one is late at every node alike. So the wait doubles whenever it
   * runs out, and halves whenever an answer comes in half of the time.
   */
  long stretched(long wait) {
    return wait * stretch;
  }

  /** Whether no attempt has failed or been refused since the call last made progress. */
  boolean isFresh() {
    return failures + refusals == 0;
  }

  void succeeded(long after) {
    budget.earn(paid);
    paid = false;
    failures = 0;
    refusals = 0;
    if (after < stretched(Connection.SILENCE) / 2) {
      stretch = (stretch + 1) / 2;
    }
  }

  /**
   * Blames the node as far as it deserves, and goes on after a wait, unless there is another node
   * to try.
   */
  void failed(Scope scope, Connection connection, SwitchyardException why, Runnable again) {
    boolean stalled = why.getMessage().equals(Connection.STALLED);
    nodes.noteFailure(connection.node, why.getMessage());
    paid = stalled || why.code() == Code.REFUSED;
    long wait = 0;
    if (why.code() == Code.REFUSED) {
      // An overloaded node is likely as good as any. If it goes on refusing, it refuses others too.
      wait = backoff(++refusals) + (refusals > 1 ? nodes.randomSpread() : 0);
    } else if (stalled || why.getMessage().equals(Connection.SILENT)) {
      connection.leave(why);
      failures++;
      stretch = Math.min(2 * stretch, MAX_STRETCH);
    } else {
      int rounds = ++failures + 1 - nodes.all.size();
      wait = connection.leave(why) && rounds > 0 ? backoff(rounds) : 0;
    }
    scope.sleep(nodes.loop, wait, () -> pay(scope, again));
  }

  private void pay(Scope scope, Runnable again) {
    if (!paid || budget.spend()) {
      again.run();
    } else {
      scope.sleep(nodes.loop, backoff(LONGEST_BACKOFF), () -> pay(scope, again));
    }
  }

  /** The nth of a series of waits that grows to about half a second. */
  static long backoff(int n) {
    return jitter(2 * MILLISECOND << Math.min(n, LONGEST_BACKOFF));
  }

  static long jitter(long wait) {
    return wait / 2 + partOf(wait / 2);
  }

  /** A random part of a time. */
  static long partOf(long time) {
    return (long) (time * ThreadLocalRandom.current().nextDouble());
  }
}
