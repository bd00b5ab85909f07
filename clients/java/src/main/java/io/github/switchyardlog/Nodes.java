package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;
import static io.github.switchyardlog.SwitchyardException.unknown;

import io.github.switchyardlog.v1.WatchNodeResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;

/** What a client knows of the cluster, from which the router chooses among the nodes. */
final class Nodes {
  /** The first eighth of the spread is left to the appends that a failover has held up. */
  static final int BACKLOG_SHARE = 8;

  /** How long a node that has failed is not connected to by choice. */
  private static final long FORGIVE_AFTER = 2 * SECOND;

  private static final long ASK_AGAIN_AFTER = 30 * SECOND;

  /**
   * A node that is up says why it cannot serve, and the failures of two dead ones must not hide
   * that.
   */
  private static final int KEPT_FAILURES = 3;

  /** This begins the remedy in a node's error, if no node will serve until an operator acts. */
  private static final String NEEDS_OPERATOR = "an operator is needed: ";

  private record Failure(Node node, long time, String why) {}

  final Loop loop;
  final Credentials credentials;

  /** In the client's own order. */
  final List<Node> all;

  /** The time over which the cluster wants its clients to spread what is not urgent. */
  long spread;

  private long asked;

  /**
   * The latest of each of the last few nodes that have failed, newest first. Any thread reads it.
   */
  private volatile List<Failure> failures = List.of();

  Nodes(Loop loop, Credentials credentials, List<Node> all) {
    this.loop = loop;
    this.credentials = credentials;
    this.all = all;
  }

  /** The same nodes afresh, with two of them first. It is null if the client lacks the first. */
  Nodes beginningWith(String first, String second) {
    Comparator<Node> order =
        Comparator.comparingInt(
            node -> node.isAmong(List.of(first)) ? 0 : node.isAmong(List.of(second)) ? 1 : 2);
    List<Node> sorted = all.stream().sorted(order).map(Node::afresh).toList();
    return sorted.get(0).isAmong(List.of(first)) ? new Nodes(loop, credentials, sorted) : null;
  }

  /**
   * The nodes to greet in order to learn who they are. There are none if they have just been asked.
   */
  List<Node> toAsk() {
    if (all.size() == 1 || now() - asked < ASK_AGAIN_AFTER) {
      return List.of();
    }
    asked = now();
    return all.stream().filter(Node::isUnsure).toList();
  }

  /**
   * The node that failed longest ago, among the given endpoints if the client has any of those.
   *
   * <p>Whoever named the endpoints, or said that a node was gone, may have been cut off. So a node
   * is passed over only as many times as there are nodes, and then has its turn whatever was said.
   */
  Node next(List<String> among) {
    long lately = now() - FORGIVE_AFTER;
    Node chosen =
        Collections.min(
            all,
            Comparator.<Node, Boolean>comparing(node -> node.passed < all.size())
                .thenComparing(node -> !node.isAmong(among))
                .thenComparingLong(node -> node.gone ? Math.max(node.failed, lately) : node.failed)
                .thenComparingLong(node -> node.failed));
    for (Node node : all) {
      node.passed += node.failed < chosen.failed ? 1 : 0;
    }
    chosen.passed = 0;
    return chosen;
  }

  /**
   * The node at which to keep a spare, in another zone if there is one, or null. An only endpoint
   * that the cluster does not know may be a load balancer, which may lead to another node.
   */
  Node spareFor(Node active, WatchNodeResponse said) {
    boolean balanced = all.size() == 1 && !active.isAmong(said.getEndpointsList());
    return all.stream()
        .filter(node -> (node != active || balanced) && now() - node.failed >= FORGIVE_AFTER)
        .min(
            Comparator.<Node, Boolean>comparing(
                    node -> node.gone || node.known().equals(active.known()))
                .thenComparingLong(node -> node.failed)
                .thenComparing(node -> node.isAmong(said.getSameZoneList())))
        .orElse(null);
  }

  /**
   * Unless the client spells one of them alike, this says nothing of the nodes that it has not
   * greeted.
   */
  void noteUp(List<String> up) {
    boolean alike = all.stream().anyMatch(node -> !node.isRespelled() && node.isAmong(up));
    for (Node node : all) {
      if (alike || node.isRespelled() && !up.isEmpty()) {
        node.gone = !node.isAmong(up);
      }
    }
  }

  /**
   * A node that has just started has no clients yet, so one response lowers the spread only a
   * little.
   */
  void noteSpread(long said) {
    spread = Math.max(said, spread / 8 * 7);
  }

  long randomSpread() {
    return spread - Retry.partOf(spread - spread / BACKLOG_SHARE);
  }

  /** Has the client try the other nodes before this one. */
  void blame(Node node, String why) {
    node.failed = now();
    noteFailure(node, why);
  }

  void noteFailure(Node node, String why) {
    var latest = new ArrayList<Failure>();
    latest.add(new Failure(node, now(), why));
    for (Failure failure : failures) {
      if (failure.node != node && latest.size() < KEPT_FAILURES) {
        latest.add(failure);
      }
    }
    failures = latest;
  }

  /** The error of a call that has had no answer since it began. Any thread may ask for it. */
  SwitchyardException gaveUp(long began) {
    var recent =
        new StringJoiner("; before that at ", "; the last failure was at ", "").setEmptyValue("");
    for (Failure failure : failures) {
      if (failure.time >= began) {
        int remedy = failure.why.indexOf(NEEDS_OPERATOR);
        if (remedy >= 0) {
          return unknown("no answer in time; " + failure.why.substring(remedy));
        }
        recent.add(failure.node.endpoint + ": " + failure.why);
      }
    }
    return unknown("no answer in time" + recent);
  }
}
