package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.now;
import static io.github.switchyardlog.SwitchyardException.unknown;

import io.github.switchyardlog.v1.Error.Code;
import io.github.switchyardlog.v1.Routing;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * One call on one connection. It ends when the client leaves the node, and tells the router if the
 * node owes it a response for long.
 */
final class Exchange<Q, R> extends ClientCall.Listener<R> {
  /** Runs when the call can take more requests. */
  Runnable onReady = () -> {};

  private final Connection connection;
  private final ClientCall<Q, R> call;
  private final Consumer<R> onResponse;
  private final Consumer<SwitchyardException> onEnd;
  private final boolean streamed;
  private boolean ended;

  /** When the present wait began, or zero. */
  private long owed;

  private boolean prompt;
  private Future<?> silence;
  private Future<?> overdue;

  /** Begins a call. Unless it is cancelled, it ends once, with an error or with null. */
  Exchange(
      Connection connection,
      MethodDescriptor<Q, R> method,
      Consumer<R> onResponse,
      Consumer<SwitchyardException> onEnd) {
    this.connection = connection;
    this.onResponse = onResponse;
    this.onEnd = onEnd;
    streamed = !method.getType().serverSendsOneMessage();
    connection.exchanges.add(this);
    call = connection.channel.newCall(method, CallOptions.DEFAULT);
    call.start(this, connection.nodes.credentials.headers());
    if (connection.isLeft()) {
      connection.nodes.loop.soon(() -> fail(connection.whyLeft));
    }
  }

  void send(Q request) {
    if (!ended) {
      call.sendMessage(request);
    }
  }

  void halfClose() {
    if (!ended) {
      call.halfClose();
    }
  }

  boolean isReady() {
    return !ended && call.isReady();
  }

  /** Lets so many more responses come. */
  void request(int responses) {
    call.request(responses);
  }

  /**
   * Begins to wait for the next response, unless that has begun. A call that is cancelled leaves
   * its wait to the next one, or short timeouts would keep a client on a silent node.
   *
   * @param prompt whether the node has no reason to put the response off
   */
  void expect(long owedAfter, boolean prompt) {
    if (owed != 0 || ended) {
      return;
    }
    owed = now();
    if (connection.owedSince == 0) {
      connection.owedSince = owed;
    }
    listen(connection.owedSince + owedAfter - owed, owed + owedAfter + Connection.STALL);
    this.prompt = prompt;
    if (prompt) {
      connection.answersOwed++;
      long early = connection.turn == null ? 0 : connection.turn.early(owed);
      overdue = early == 0 ? null : connection.nodes.loop.after(early - owed, connection::hurry);
    }
  }

  private void listen(long delay, long stalled) {
    long heard = connection.responses;
    silence =
        connection.nodes.loop.after(
            delay,
            () -> {
              if (connection.responses == heard) {
                connection.suspect(null);
              } else if (now() >= stalled) {
                fail(unknown(Connection.STALLED));
                return;
              }
              listen(Connection.SILENCE, stalled);
            });
  }

  private void stopWaiting() {
    if (owed == 0) {
      return;
    }
    Loop.cancel(silence);
    Loop.cancel(overdue);
    if (prompt) {
      connection.answersOwed--;
      if (connection.turn != null) {
        connection.turn.answered(owed, now());
      }
    }
    owed = 0;
  }

  /** Ends the call, of which nothing more is then heard. */
  void cancel() {
    if (finish()) {
      call.cancel("the client has ended the call", null);
    }
  }

  void fail(SwitchyardException why) {
    if (!ended) {
      cancel();
      onEnd.accept(why);
    }
  }

  private boolean finish() {
    ended = true;
    stopWaiting();
    return connection.exchanges.remove(this);
  }

  @Override
  public void onMessage(R response) {
    if (!ended) {
      if (streamed) { // Otherwise the node still owes the status.
        stopWaiting();
      }
      onResponse.accept(response);
    }
  }

  @Override
  public void onReady() {
    if (!ended) {
      onReady.run();
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (!finish()) {
      return;
    }
    SwitchyardException error;
    try {
      error = status.isOk() ? null : SwitchyardException.of(status, trailers);
    } catch (IllegalArgumentException malformed) { // A proxy's status may contradict the details.
      error = SwitchyardException.of(malformed);
    }
    if (error != null && error.code() != Code.UNKNOWN) {
      connection.hear(Routing.getDefaultInstance());
    }
    onEnd.accept(error);
  }
}
