package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.MILLISECOND;
import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;

import java.util.List;
import java.util.function.Consumer;

/** Makes a router's connection attempts, one at a time, and paces them through an outage. */
final class Dialler {
  static final long TIMEOUT = 500 * MILLISECOND;
  static final long MAX_TIMEOUT = 10 * SECOND;

  private static final long MAX_PAUSE = SECOND;

  /** A long attempt that is still silent after this has other nodes tried beside it. */
  private static final long OVERDUE_AFTER = 2500 * MILLISECOND;

  /**
   * After so many failures, it is likelier that the whole cluster is down than each of those nodes.
   */
  private static final int WIDE_ATTEMPTS = 3;

  private final Nodes nodes;
  private final Consumer<Connection> changed;
  private final Consumer<Connection> failed;

  private Connection latest;

  /**
   * A node that has just restarted may need seconds to greet the thousands of clients that come
   * back, but a frozen node looks the same. So one attempt keeps its time, beside shorter ones.
   */
  private Connection overdue;

  /** When the latest attempt becomes the overdue one, or zero. */
  private long overdueAt;

  private int attempts;
  private long outageBegan;
  private long lastAttempt;

  /** When the pause before the next attempt ends, or zero if that has not been drawn. */
  private long nextAttempt;

  Dialler(Nodes nodes, Consumer<Connection> changed, Consumer<Connection> failed) {
    this.nodes = nodes;
    this.changed = changed;
    this.failed = failed;
  }

  boolean isBusy() {
    return latest != null;
  }

  boolean outageIsWide() {
    return attempts > WIDE_ATTEMPTS;
  }

  void endOutage() {
    attempts = 0;
    nextAttempt = 0;
  }

  void dial(Node node, String watched, long limit) {
    latest = new Connection(nodes, node, watched, limit, changed);
    overdueAt = 0;
  }

  /** Hands over a connection whose node has answered, or returns null. */
  Connection take() {
    latest = unlessFailed(latest);
    overdue = unlessFailed(overdue);
    Connection found = null;
    if (latest != null && latest.greeted) {
      found = latest;
      latest = null;
    } else if (overdue != null && overdue.greeted) {
      found = overdue;
      overdue = null;
    }
    return found;
  }

  private Connection unlessFailed(Connection attempt) {
    if (attempt == null || !attempt.isLeft()) {
      return attempt;
    }
    nodes.blame(attempt.node, attempt.whyLeft.getMessage());
    attempt.close();
    failed.accept(attempt);
    return null;
  }

  /**
   * Tries the next node if that is due. Returns when to call again, or zero to wait for a change.
   */
  long search(String watched, List<String> among) {
    long now = now();
    if (latest != null) {
      if (overdueAt == 0 || now < overdueAt) {
        return overdueAt;
      }
      nodes.blame(latest.node, Connection.SILENT);
      overdue = latest;
      latest = null;
    }
    if (nextAttempt == 0 && now - lastAttempt > MAX_TIMEOUT + TIMEOUT) {
      attempts = 0;
    }
    // When a large fleet connects all at once, its attempts keep the nodes from starting, and then
    // queue for their handshakes. So they are fewer, and wait longer.
    long crowd = attempts >= WIDE_ATTEMPTS ? nodes.spread : 0;
    if (attempts == 0) {
      outageBegan = now;
    } else if (nextAttempt == 0) {
      long pause = Retry.jitter(Math.min((now - outageBegan) / 2, MAX_PAUSE + nodes.spread));
      nextAttempt = lastAttempt + Math.max(pause, Retry.partOf(Math.min(crowd / 4, 2 * MAX_PAUSE)));
    }
    if (now < nextAttempt) {
      return nextAttempt;
    }
    attempts++;
    lastAttempt = now;
    nextAttempt = 0;
    long wanted = Math.max(now - outageBegan, Math.min(crowd, 2 * OVERDUE_AFTER));
    long limit = Math.max(TIMEOUT, Math.min(wanted, overdue == null ? MAX_TIMEOUT : OVERDUE_AFTER));
    dial(nodes.next(among), watched, limit);
    overdueAt = limit > 2 * OVERDUE_AFTER && nodes.all.size() > 1 ? now + OVERDUE_AFTER : 0;
    return overdueAt;
  }

  /** Ends the attempts that are under way. */
  void abandon() {
    for (Connection attempt : new Connection[] {latest, overdue}) {
      if (attempt != null) {
        attempt.close();
      }
    }
    latest = null;
    overdue = null;
    nextAttempt = 0;
  }
}
