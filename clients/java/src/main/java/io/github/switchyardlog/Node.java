package io.github.switchyardlog;

import io.github.switchyardlog.v1.WatchNodeResponse;
import java.util.List;

/** One of a client's endpoints, and what the client knows of the node there. */
final class Node {
  final String endpoint;

  /** When it last failed, or zero. */
  long failed;

  /** The cluster last said that the node is down or retired. */
  boolean gone;

  /** How often a node that had failed later was tried instead. */
  int passed;

  /** The node's name, and the endpoint that it advertises. They are null until it has answered. */
  private String name;

  private String advertised;

  /** Different nodes have answered, as behind a load balancer, so the endpoint stands for none. */
  private boolean several;

  Node(String endpoint) {
    this.endpoint = endpoint;
  }

  /** The same node, with nothing known but who it is. */
  Node afresh() {
    var node = new Node(endpoint);
    node.name = name;
    node.advertised = advertised;
    node.several = several;
    return node;
  }

  /**
   * The endpoint by which the cluster knows the node, which the client may spell in another way.
   */
  String known() {
    return advertised == null ? endpoint : advertised;
  }

  boolean isRespelled() {
    return !endpoint.equalsIgnoreCase(known());
  }

  boolean isAmong(List<String> endpoints) {
    for (String other : endpoints) {
      if (other.equalsIgnoreCase(known())) {
        return true;
      }
    }
    return false;
  }

  /** Whether to ask who is there. A node that is gone may only have moved. */
  boolean isUnsure() {
    return !several && (name == null || gone);
  }

  /**
   * Notes who has answered. A node may move, and another may take its place, so only a change of
   * both name and endpoint shows that this one leads to several.
   */
  void introduce(WatchNodeResponse said) {
    if (several || said.getEndpoint().isEmpty()) {
      return;
    }
    boolean sameName = said.getNode().equals(name);
    boolean sameEndpoint = said.getEndpoint().equals(advertised);
    several = name != null && !sameName && !sameEndpoint;
    gone &= sameName && sameEndpoint; // Or else that was said of another.
    name = several ? null : said.getNode();
    advertised = several ? null : said.getEndpoint();
  }
}
