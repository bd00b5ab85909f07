package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.MILLISECOND;
import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;
import static io.github.switchyardlog.SwitchyardException.unknown;

import io.github.switchyardlog.v1.Error.Code;
import io.github.switchyardlog.v1.LogGrpc;
import io.github.switchyardlog.v1.Routing;
import io.github.switchyardlog.v1.WatchNodeRequest;
import io.github.switchyardlog.v1.WatchNodeResponse;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.security.cert.CertificateException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The client's way to one node. It begins with a call of WatchNode, which on a spare stays open.
 *
 * <p>A channel of gRPC would connect again behind the router's back, so the connection is left for
 * good as soon as its channel is no longer ready.
 */
final class Connection {
  /**
   * How long a node may owe a response before the client asks its spare. Keepalives come each
   * second.
   */
  static final long SILENCE = 1500 * MILLISECOND;

  /** How much longer a call waits for a node that answers only other calls. */
  static final long STALL = 4 * SECOND;

  static final String SILENT = "the node is silent";
  static final String STALLED = "the node is alive but makes no progress";
  static final String ENDED = "the node ended the stream";

  /** This bounds the memory of a reader that is behind. */
  private static final int STREAM_WINDOW = 8 << 20;

  private static final int MAX_RESPONSE_BYTES = 64 << 20;

  /** A name's dead address must not take the time of every attempt. */
  private static final Map<String, ?> SHUFFLED =
      Map.of(
          "loadBalancingConfig", List.of(Map.of("pick_first", Map.of("shuffleAddressList", true))));

  /**
   * A reason to leave a node if another does better. It lapses unless the calls go on reporting it.
   *
   * @param cutOff the endpoints that a node which is cut off has named, or null if it is silent
   */
  record Suspicion(List<String> cutOff, long reported) {}

  final Nodes nodes;
  final Node node;
  final ManagedChannel channel;
  final Set<Exchange<?, ?>> exchanges = new LinkedHashSet<>();

  /** Whether the node has answered the watch, if only with an error that the calls will get too. */
  boolean greeted;

  /** What the node last said on the watch, and how often it has spoken there. */
  WatchNodeResponse said = WatchNodeResponse.getDefaultInstance();

  int sayings;

  /** Why the client has left the node, or null. */
  SwitchyardException whyLeft;

  Suspicion suspicion;

  /** It is set while the router waits to make a spare. */
  Turn turn;

  /** How many responses the calls have had, and when one first waited since the last of those. */
  long responses;

  long owedSince;

  /** How many calls wait for an answer that the node has no reason to put off. */
  int answersOwed;

  private final Consumer<Connection> changed;
  private final WatchNodeRequest question;
  private final Exchange<WatchNodeRequest, WatchNodeResponse> watch;
  private final Future<?> greetingLimit;
  private final Runnable close = this::close;

  /** Connects, and asks the node to watch the node of a name. It reports each later change. */
  Connection(Nodes nodes, Node node, String watched, long limit, Consumer<Connection> changed) {
    this.nodes = nodes;
    this.node = node;
    this.changed = changed;
    var builder =
        NettyChannelBuilder.forTarget(
                "dns:///" + node.endpoint.replace("[", "%5B").replace("]", "%5D"))
            .eventLoopGroup(nodes.loop.group)
            .channelType(NioSocketChannel.class)
            .executor(nodes.loop::soon)
            .disableRetry()
            .disableServiceConfigLookUp()
            .defaultServiceConfig(SHUFFLED)
            .idleTimeout(Long.MAX_VALUE, TimeUnit.DAYS)
            .flowControlWindow(STREAM_WINDOW)
            .maxInboundMessageSize(MAX_RESPONSE_BYTES);
    SslContext tls = nodes.credentials.tls;
    channel = (tls == null ? builder.usePlaintext() : builder.sslContext(tls)).build();
    nodes.loop.onClose.add(close);
    question = WatchNodeRequest.newBuilder().setNode(watched).build();
    watch = new Exchange<>(this, LogGrpc.getWatchNodeMethod(), this::watchSaid, this::watchEnded);
    ask();
    watch.request(Integer.MAX_VALUE);
    greetingLimit = nodes.loop.after(limit, () -> leave(unknown(SILENT)));
  }

  /** Has the node respond on the watch again. */
  void ask() {
    watch.send(question);
  }

  void stopWatching() {
    watch.cancel();
  }

  private void watchSaid(WatchNodeResponse response) {
    if (!greeted && nodes.all.size() > 1) { // An only endpoint may well be a load balancer.
      node.introduce(response);
    }
    said = response;
    sayings++;
    nodes.noteUp(said.getEndpointsList());
    nodes.noteSpread(Integer.toUnsignedLong(said.getSpreadMs()) * MILLISECOND);
    greet();
  }

  private void watchEnded(SwitchyardException error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        leave(SwitchyardException.of(Code.UNAUTHENTICATED, cause.getMessage()));
      }
    }
    if (error == null || greeted || error.code() == Code.UNKNOWN) {
      leave(error == null ? unknown(ENDED) : error);
    } else {
      greet();
    }
  }

  private void greet() {
    if (!greeted) {
      greeted = true;
      Loop.cancel(greetingLimit);
      channel.notifyWhenStateChanged(
          ConnectivityState.READY, () -> leave(unknown("the connection broke")));
    }
    changed();
  }

  /** Notes a response to a call, and what that says of the cluster. */
  void hear(Routing routing) {
    responses++;
    owedSince = 0;
    if (suspicion != null && suspicion.cutOff == null) {
      suspicion = null;
      changed();
    }
    if (routing.getLeave()) {
      suspect(routing.getEndpointsList());
    } else if (routing.getEndpointsCount() > 0) {
      nodes.noteUp(routing.getEndpointsList());
    }
  }

  void suspect(List<String> cutOff) {
    suspicion = new Suspicion(cutOff, now());
    changed();
  }

  /** Brings the turn forward, because an answer is overdue. */
  void hurry() {
    if (turn != null) {
      turn.due = now();
      changed();
    }
  }

  boolean isLeft() {
    return whyLeft != null;
  }

  /**
   * Ends the calls that wait for the node, and has the router move. Returns whether that is news.
   */
  boolean leave(SwitchyardException why) {
    if (isLeft()) {
      return false;
    }
    whyLeft = why;
    Loop.cancel(greetingLimit);
    changed();
    for (Exchange<?, ?> exchange : exchanges) {
      nodes.loop.soon(() -> exchange.fail(why));
    }
    return true;
  }

  void close() {
    if (!isLeft()) {
      leave(unknown("the connection was closed"));
    }
    nodes.loop.onClose.remove(close);
    channel.shutdownNow();
  }

  private void changed() {
    nodes.loop.soon(() -> changed.accept(this));
  }
}
