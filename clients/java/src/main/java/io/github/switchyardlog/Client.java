package io.github.switchyardlog;

import io.github.switchyardlog.v1.AdminGrpc;
import io.github.switchyardlog.v1.CreateLogRequest;
import io.github.switchyardlog.v1.DeleteLogRequest;
import io.github.switchyardlog.v1.Layout;
import io.grpc.MethodDescriptor;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.TrustManager;

/**
 * A handle on one cluster. Share one in a process: all its logs, writers and readers use one node,
 * and one spare.
 *
 * <p>Its threads are daemons, so flush or close the writers before the program ends.
 */
public final class Client implements AutoCloseable {
  private final Calls calls;
  private final Handles handles = new Handles();
  private final Terms terms = new Terms();

  private Client(Calls calls) {
    this.calls = calls;
  }

  /** {@return a client with the default settings, and so without TLS} See {@link #builder}. */
  public static Client create(String endpoints) {
    return builder(endpoints).build();
  }

  /**
   * {@return the settings of a client for the {@code host:port} of some nodes, separated by commas}
   * It never uses any others.
   */
  public static Builder builder(String endpoints) {
    return new Builder(endpoints);
  }

  /**
   * {@return the handle on a log, the same one each time} It does not check that the log exists.
   */
  public Log log(String name) {
    return handles.get(
        Objects.requireNonNull(name), 0, () -> new Log(handles, new Target(calls, name, terms), 0));
  }

  /**
   * Creates a log with three replicas, and returns it once it takes appends.
   *
   * @throws SwitchyardException.LogExists if the name is taken
   */
  public Log createLog(String name) throws InterruptedException {
    return createLog(name, Layout.getDefaultInstance(), false);
  }

  /**
   * Creates a log with this layout.
   *
   * @throws SwitchyardException.Unconfirmed if it has a single replica, unless that is confirmed
   */
  public Log createLog(String name, Layout layout, boolean confirmed) throws InterruptedException {
    var request =
        CreateLogRequest.newBuilder()
            .setLog(name)
            .setLayout(layout)
            .setRequestId(Calls.uniqueId())
            .setConfirmed(confirmed);
    calls.await(
        calls.change(
            null,
            0,
            AdminGrpc.getCreateLogMethod(),
            (attempt, none) -> request.setAttempt(attempt).build()));
    return log(name);
  }

  /**
   * Deletes a log and all its entries, and returns false if there was none. Calling this is the
   * confirmation.
   */
  public boolean deleteLog(String name) throws InterruptedException {
    var request =
        DeleteLogRequest.newBuilder()
            .setLog(name)
            .setRequestId(Calls.uniqueId())
            .setConfirmed(true);
    try {
      calls.await(
          calls.change(
              null,
              0,
              AdminGrpc.getDeleteLogMethod(),
              (attempt, none) -> request.setAttempt(attempt).build()));
      return true;
    } catch (SwitchyardException.NoSuchLog none) {
      return false;
    }
  }

  /**
   * Makes any other call of the API that has one answer, with the client's credentials, retries and
   * timeout. The request must be safe to repeat.
   *
   * <pre>{@code
   * client.call(AdminGrpc.getListLogsMethod(), ListLogsRequest.getDefaultInstance())
   * }</pre>
   */
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) throws InterruptedException {
    if (method.getType() != MethodDescriptor.MethodType.UNARY) {
      throw new IllegalArgumentException(method.getFullMethodName() + " is a stream");
    }
    return calls.await(scope -> calls.call(scope, method, request));
  }

  /**
   * Closes the connections at once. Every call, batch and read that is under way fails with {@link
   * SwitchyardException.Unknown}, and later ones throw {@link IllegalStateException}.
   */
  @Override
  public void close() {
    calls.loop.close();
  }

  /** The settings of a {@link Client}. */
  public static final class Builder {
    /** A longer timeout is as good as none, and this one cannot overflow a clock. */
    private static final Duration FOREVER = Duration.ofDays(36_500);

    private final List<String> endpoints = new ArrayList<>();
    private Duration timeout = Duration.ofSeconds(30);
    private boolean inOrder;
    private Path caFile;
    private TrustManager trust;
    private String token;
    private Path tokenFile;

    private Builder(String list) {
      for (String text : list.split(",", -1)) {
        if (!isEndpoint(text.strip())) {
          throw new IllegalArgumentException(
              "an endpoint is a node's host:port, and not \"" + text + "\"");
        }
        endpoints.add(text.strip());
      }
    }

    private static boolean isEndpoint(String text) {
      try {
        var uri = new URI("//" + text);
        return uri.getPort() > 0
            && uri.getPort() < 65_536
            && text.equals(uri.getHost() + ":" + uri.getPort());
      } catch (URISyntaxException e) {
        return false;
      }
    }

    /**
     * Sets how long a call retries before it fails with {@link SwitchyardException.Unknown}. The
     * default is 30 seconds, and {@code ChronoUnit.FOREVER.getDuration()} is no limit.
     */
    public Builder timeout(Duration timeout) {
      if (timeout.isNegative() || timeout.isZero()) {
        throw new IllegalArgumentException("a timeout must be positive, and not " + timeout);
      }
      this.timeout = timeout.compareTo(FOREVER) < 0 ? timeout : FOREVER;
      return this;
    }

    /**
     * Uses TLS, and trusts the authorities in this PEM file, which is the cluster's {@code ca.crt}.
     */
    public Builder caFile(Path file) {
      caFile = Objects.requireNonNull(file);
      trust = null;
      return this;
    }

    /** Uses TLS, and trusts what this does, in place of {@link #caFile}. */
    public Builder trustManager(TrustManager trust) {
      this.trust = Objects.requireNonNull(trust);
      caFile = null;
      return this;
    }

    /**
     * Shows an access token with every call. It is never sent in the clear: without other settings,
     * the client uses TLS and trusts the JVM's authorities.
     */
    public Builder accessToken(String token) {
      this.token = Objects.requireNonNull(token);
      tokenFile = null;
      return this;
    }

    /**
     * Is {@link #accessToken} for a file that is read again as it changes. Put a new token for the
     * same principal there a second or more before the old one lapses, and writers and readers
     * carry on.
     */
    public Builder accessTokenFile(Path file) {
      tokenFile = Objects.requireNonNull(file);
      token = null;
      return this;
    }

    // The gain was not measured. It is off, or a fleet with one list would all use its first node.
    // See journal/spare-connection.md.
    /** Tries the endpoints in the order given. Use it when the first ones are nearer. */
    public Builder inOrder() {
      inOrder = true;
      return this;
    }

    /**
     * Makes the client. Its first call connects.
     *
     * @throws IllegalArgumentException if a certificate or an access token cannot be read
     */
    public Client build() {
      var credentials = new Credentials(caFile, trust, token, tokenFile);
      var nodes = new ArrayList<>(endpoints.stream().map(Node::new).toList());
      if (!inOrder) {
        Collections.shuffle(nodes);
      }
      return new Client(
          new Calls(new Router(new Nodes(new Loop(), credentials, nodes)), timeout.toNanos()));
    }
  }
}
