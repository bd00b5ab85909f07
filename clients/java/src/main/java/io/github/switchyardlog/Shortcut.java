package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.MILLISECOND;
import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;

import io.github.switchyardlog.v1.AppendStreamResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a heavy writer to the sequencer's node, which saves a hop. Light writers stay spread over
 * the cluster.
 */
final class Shortcut {
  /** A writer is heavy if it has so much waiting, or answered within the window. */
  private static final long HEAVY_BYTES = 4 << 20;

  private static final long HEAVY_WINDOW = 500 * MILLISECOND;

  /** What the extra hop costs each response, counted as bytes. */
  private static final long RESPONSE_WEIGHT = 16 << 10;

  /** How long an attempt to reach the sequencer's node has, and how soon the next may begin. */
  private static final long ATTEMPT = 2 * SECOND;

  private final Router clients;

  /** The writer's own router, which began at the sequencer's node with a spare at the standby's. */
  private Router own;

  /**
   * Its replacement. No append waits for that, and it is used only if it reaches the sequencer's
   * node.
   */
  private Router next;

  private boolean arrived;
  private long lastAttempt;
  private String sequencer = "";
  private String standby = "";
  private long windowBegan;
  private long weight;

  Shortcut(Router clients) {
    this.clients = clients;
  }

  /** Gives the connection for the writer's next stream. */
  CompletableFuture<Connection> acquire(Scope scope) {
    if (arrived) {
      close(own);
      own = next;
      next = null;
      arrived = false;
    }
    return (own == null ? clients : own).acquire(scope);
  }

  /**
   * Notes a response, and how many bytes the writer held before and after it. Returns whether it
   * should now move.
   */
  boolean note(Connection connection, AppendStreamResponse response, long before, long after) {
    sequencer =
        response.getSequencerEndpoint().isEmpty() ? sequencer : response.getSequencerEndpoint();
    standby = response.getStandbyEndpoint().isEmpty() ? standby : response.getStandbyEndpoint();
    windowBegan = weight == 0 ? now() : windowBegan;
    weight += before - after + RESPONSE_WEIGHT;
    boolean heavy =
        after >= HEAVY_BYTES || weight >= HEAVY_BYTES && now() - windowBegan < HEAVY_WINDOW;
    weight = weight >= HEAVY_BYTES ? 0 : weight;
    if (heavy
        && next == null
        && !sequencer.isEmpty()
        && now() - lastAttempt > ATTEMPT
        && !connection.node.isAmong(List.of(sequencer))) {
      approach(connection.nodes);
    }
    return arrived;
  }

  private void approach(Nodes known) {
    Nodes nodes = known.beginningWith(sequencer, standby);
    if (nodes == null) {
      // The client may spell the endpoint in another way, so it asks the nodes who they are.
      known.toAsk().forEach(node -> new Connection(known, node, "", ATTEMPT, Connection::close));
      return;
    }
    lastAttempt = now();
    var router = new Router(nodes);
    next = router;
    Runnable giveUp =
        () -> {
          if (next == router && !arrived) {
            router.close();
            next = null;
          }
        };
    nodes.loop.after(ATTEMPT, giveUp);
    router
        .acquire(new Scope())
        .thenAccept(
            connection -> {
              arrived |= next == router && connection.node == nodes.all.get(0);
              giveUp.run();
            });
  }

  /** Closes the writer's own connections. */
  void reset() {
    close(own);
    close(next);
    own = null;
    next = null;
    arrived = false;
  }

  private static void close(Router router) {
    if (router != null) {
      router.close();
    }
  }
}
