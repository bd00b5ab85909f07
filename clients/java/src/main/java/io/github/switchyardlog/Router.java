package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.MILLISECOND;
import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;
import static io.github.switchyardlog.SwitchyardException.unknown;

import io.github.switchyardlog.v1.Error.Code;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Decides which node a client's calls go to.
 *
 * <p>A timeout cannot tell a dead node from a busy cluster, but the other nodes can. So the client
 * keeps an idle spare connection to a second node, which says when the first is lost. There is one
 * way to move: the spare becomes the active connection. The timeouts here are only for the faults
 * that no other node can see.
 *
 * <p>Every event leads to {@link #step}, which looks at how things stand. Its parts return when
 * they next want to run, or zero to wait for an event.
 */
final class Router {
  /** How long a silent node still has once the spare has answered. */
  private static final long GRACE = 500 * MILLISECOND;

  /** How long the spare has to answer, before the client tries other nodes. */
  private static final long SPARE_TIMEOUT = SECOND;

  private static final long MAX_SEARCH_SPREAD = 6 * SECOND;

  /** The least time after a move before the old connection is closed, or a new spare is made. */
  private static final long LINGER = 100 * MILLISECOND;

  private static final long MAX_SPARE_PAUSE = 10 * SECOND;
  private static final long MAX_BACKLOG_WAIT = 60 * SECOND;

  /**
   * In a large fleet, an attempt for a spare has up to this much longer, since the handshakes
   * queue.
   */
  private static final long MAX_HANDSHAKE_QUEUE = 3 * SECOND;

  /** This leaves some of the 4,096 that a node allows for the other calls. */
  private static final int MAX_STREAMS = 4000;

  private static final String LOST = "the other nodes have lost the node, or it is stopping";
  private static final String CUT_OFF = "the node is starting, or is cut off from the others";

  /** The search for a node that does better than a suspect one. */
  private static final class Inquiry {
    final long began = now();

    /** The spare has answered once it has spoken more often than this. */
    int sayings;

    long spareLimit;
    long graceEnds;
    boolean searching;
  }

  final Nodes nodes;

  private final Dialler dialler;
  private final Set<CompletableFuture<Connection>> waiting = new LinkedHashSet<>();
  private Connection active;
  private Connection spare;
  private Inquiry inquiry;

  /** This leaves the nodes' handshakes to the clients that have no connection at all. */
  private long noSpareUntil;

  private long sparePause = LINGER;

  /** Whether a turn's first attempt for a spare is the latest. */
  private boolean firstTry;

  /** The nodes whose certificates were refused. It is null once any node's has been accepted. */
  private Set<Node> untrusted = new HashSet<>();

  private Future<?> timer;
  private int streams;
  private boolean closed;
  private final Runnable close = this::close;

  Router(Nodes nodes) {
    this.nodes = nodes;
    dialler = new Dialler(nodes, connection -> step(), this::attemptFailed);
    nodes.loop.inside(() -> nodes.loop.onClose.add(close));
  }

  /** Gives the active connection, once there is one. An attempt outlives a caller that gives up. */
  CompletableFuture<Connection> acquire(Scope scope) {
    if (active != null && !active.isLeft() && !scope.hasEnded()) {
      return CompletableFuture.completedFuture(active);
    }
    var connection = new CompletableFuture<Connection>();
    waiting.add(connection);
    scope.waits(() -> waiting.remove(connection));
    nodes.loop.soon(this::step);
    return connection;
  }

  /**
   * Counts a read or a writer's stream. One beyond what a node allows would wait without a word.
   */
  void openStream() {
    if (streams == MAX_STREAMS) {
      throw SwitchyardException.of(
          Code.INVALID,
          "a client has at most "
              + MAX_STREAMS
              + " reads and writers open: close some, or use another client");
    }
    streams++;
  }

  void closeStream() {
    streams--;
  }

  void close() {
    closed = true;
    nodes.loop.onClose.remove(close);
    Loop.cancel(timer);
    dialler.abandon();
    replaceSpare(null);
    if (active != null) {
      active.close();
    }
  }

  private void step() {
    if (closed) {
      return;
    }
    if (spare != null && spare.isLeft()) {
      nodes.blame(spare.node, spare.whyLeft.getMessage());
      replaceSpare(null);
      sparePause = LINGER;
    }
    long next = 0;
    if (active != null && !active.isLeft()) {
      next = isSuspect() ? findBetter() : keepSpare();
    }
    if (active != null && active.isLeft()) {
      retire();
    }
    if (active == null) {
      next = connect();
    }
    Loop.cancel(timer);
    timer = next == 0 ? null : nodes.loop.after(next - now(), this::step);
    if (active != null) {
      release(connection -> connection.complete(active));
    }
  }

  private void release(Consumer<CompletableFuture<Connection>> outcome) {
    for (CompletableFuture<Connection> connection : List.copyOf(waiting)) {
      if (waiting.remove(connection)) {
        outcome.accept(connection);
      }
    }
  }

  private void retire() {
    nodes.blame(active.node, active.whyLeft.getMessage());
    dialler.abandon();
    if (active.responses > 0) {
      dialler.endOutage();
    }
    // Thousands of clients leave a node at once, and their hanging up must not delay those with
    // work.
    nodes.loop.after(LINGER + nodes.randomSpread(), active::close);
    active = null;
    inquiry = null;
  }

  /**
   * Takes the spare, or tries the nodes in turn. Any will do, since a call may be what mends the
   * cluster.
   */
  private long connect() {
    active = spare;
    spare = null;
    if (active == null) {
      active = dialler.take();
      if (active == null) {
        return waiting.isEmpty() ? 0 : dialler.search("", List.of());
      }
      noSpareUntil = now() + spareDelay();
      dialler.abandon();
    }
    active.stopWatching();
    if (untrusted != null) {
      // A JVM's first attempts can spend all their time on loading classes, so they prove nothing
      // against a node, and must not keep it from being the spare. The greeting says which are
      // down.
      nodes.all.forEach(node -> node.failed = 0);
    }
    untrusted = null;
    sparePause = LINGER;
    firstTry = false;
    return keepSpare();
  }

  /**
   * How long a client that has just connected leaves the handshakes to those with no connection.
   * The spread allows for the spares of two nodes' clients. After a wide outage, all need one.
   */
  private long spareDelay() {
    long backlog = Integer.toUnsignedLong(active.said.getHandshakeBacklogMs()) * MILLISECOND;
    long delay = Retry.jitter(Math.min(2 * backlog, MAX_BACKLOG_WAIT));
    long spreads = 2 * nodes.spread + Retry.partOf(nodes.all.size() * nodes.spread / 2);
    return dialler.outageIsWide() ? Math.max(delay, Math.min(spreads, MAX_BACKLOG_WAIT)) : delay;
  }

  /**
   * Waiting cannot help a client that has the wrong authority, so its calls fail once it has
   * refused every node.
   */
  private void attemptFailed(Connection attempt) {
    if (untrusted == null || attempt.whyLeft.code() != Code.UNAUTHENTICATED) {
      return;
    }
    untrusted.add(attempt.node);
    if (untrusted.size() == nodes.all.size()) {
      untrusted.clear();
      String message =
          "no node has a certificate that this client trusts; at "
              + attempt.node.endpoint
              + ": "
              + attempt.whyLeft.getMessage();
      release(
          connection ->
              connection.completeExceptionally(
                  SwitchyardException.of(Code.UNAUTHENTICATED, message)));
    }
  }

  private void replaceSpare(Connection next) {
    if (spare != null) {
      spare.close();
    }
    spare = next;
  }

  private void reject(Connection found) {
    nodes.blame(found.node, CUT_OFF);
    found.close();
  }

  private long leave(String why) {
    active.leave(unknown(why));
    return 0;
  }

  /** Keeps a spare, and leaves the active node once the spare says that it is lost. */
  private long keepSpare() {
    Connection found = dialler.take();
    if (found != null && found.said.getServing()) {
      replaceSpare(found);
      firstTry = false;
    } else if (found != null) {
      reject(found);
    }
    // A search, or a load balancer, may have come round to the active node, which never says that
    // it is lost.
    if (spare != null && spare.said.getNode().equals(active.said.getNode())) {
      replaceSpare(null);
    }
    if (spare != null) {
      return spare.said.getLeave() ? leave(LOST) : 0;
    }
    if (dialler.isBusy()) {
      return 0;
    }
    // The next turn is too far off for a call that is waiting, so one more node is tried.
    boolean again = firstTry && active.answersOwed > 0;
    firstTry = false;
    if (!again) {
      if (active.turn == null) {
        long from = Math.max(noSpareUntil, now() + Retry.jitter(sparePause));
        active.turn =
            new Turn(from + nodes.spread / Nodes.BACKLOG_SHARE, from + nodes.randomSpread());
      }
      if (now() < active.turn.due) {
        return active.turn.due;
      }
      active.turn = null;
      sparePause = Math.min(2 * sparePause, MAX_SPARE_PAUSE + 10 * nodes.spread);
    }
    Node node = nodes.spareFor(active.node, active.said);
    if (node == null) {
      return now();
    }
    firstTry = !again;
    long limit = Dialler.TIMEOUT + sparePause + Math.min(nodes.spread, MAX_HANDSHAKE_QUEUE);
    dialler.dial(node, active.said.getNode(), Math.min(limit, Dialler.MAX_TIMEOUT));
    return 0;
  }

  /** Returns whether the active node is suspect, and begins or ends the inquiry to match. */
  private boolean isSuspect() {
    boolean inGrace = inquiry != null && inquiry.graceEnds != 0;
    if (active.suspicion != null
        && !inGrace
        && now() - active.suspicion.reported() > 2 * Connection.SILENCE) {
      active.suspicion = null;
    }
    boolean suspect = active.suspicion != null;
    if (suspect == (inquiry != null)) {
      return suspect;
    }
    dialler.abandon();
    active.turn = null;
    firstTry = false;
    sparePause = LINGER;
    inquiry = suspect ? new Inquiry() : null;
    if (!suspect) {
      dialler.endOutage();
    } else if (spare != null) {
      spare.ask();
      inquiry.sayings = spare.sayings;
      // This is seldom in the first half, so that a cluster which was paused wakes to few
      // connections.
      double share = Math.cbrt(ThreadLocalRandom.current().nextDouble());
      inquiry.spareLimit =
          now() + SPARE_TIMEOUT + (long) (share * Math.min(3 * nodes.spread, MAX_SEARCH_SPREAD));
    }
    return suspect;
  }

  /** Asks the spare, and then the nodes in turn, until one does better than the active node. */
  private long findBetter() {
    List<String> cutOff = active.suspicion.cutOff();
    Connection found = dialler.take();
    if (found != null && found.sayings > 0 && doesBetter(found)) {
      replaceSpare(found);
      inquiry.sayings = 0;
    } else if (found != null) {
      reject(found);
    }
    if (spare != null) {
      boolean answered = spare.sayings > inquiry.sayings;
      if (spare.said.getLeave()) {
        return leave(LOST);
      } else if (answered && doesBetter(spare)) {
        if (cutOff != null) {
          return leave(CUT_OFF);
        }
        if (inquiry.graceEnds == 0) {
          // If the spare was slow too, the whole cluster has been paused, and the node has a
          // backlog.
          inquiry.graceEnds =
              now() + GRACE + Math.min(now() - inquiry.began + nodes.spread, Connection.STALL);
        }
        return now() < inquiry.graceEnds ? inquiry.graceEnds : leave(Connection.SILENT);
      } else if (!answered && !inquiry.searching) {
        if (now() < inquiry.spareLimit) {
          return inquiry.spareLimit;
        }
        nodes.blame(spare.node, Connection.SILENT);
      }
      inquiry.sayings = spare.sayings;
    }
    inquiry.graceEnds = 0;
    inquiry.searching = true;
    if (!dialler.isBusy()) {
      nodes.blame(active.node, cutOff == null ? Connection.SILENT : CUT_OFF);
    }
    return dialler.search(active.said.getNode(), cutOff == null ? List.of() : cutOff);
  }

  /**
   * If no node is serving, one that answers is still better than one that is silent, and one that
   * the active node has named may reach this log though it lacks another.
   */
  private boolean doesBetter(Connection other) {
    List<String> named = active.suspicion.cutOff();
    return other.said.getServing()
        || (named == null
            ? inquiry.searching
            : other.said.getInTouch() && other.node.isAmong(named));
  }
}
