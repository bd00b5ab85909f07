package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.now;
import static io.github.switchyardlog.SwitchyardException.unknown;

import io.github.switchyardlog.v1.Attempt;
import io.github.switchyardlog.v1.GetRevisionRequest;
import io.github.switchyardlog.v1.IdentifyRequest;
import io.github.switchyardlog.v1.IdentifyResponse;
import io.github.switchyardlog.v1.LogGrpc;
import io.github.switchyardlog.v1.Routing;
import io.github.switchyardlog.v1.TailRequest;
import io.github.switchyardlog.v1.TailResponse;
import io.grpc.MethodDescriptor;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Makes the calls that have one request and one answer, and carries them to and from the loop. */
final class Calls {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Work that begins on the loop. */
  interface Operation<T> {
    CompletableFuture<T> begin(Scope scope);

    default <U> Operation<U> map(Function<T, U> mapping) {
      return scope -> begin(scope).thenApply(mapping);
    }
  }

  /**
   * Makes a change's request from what keeps it from being made late, or to a later log of the
   * name.
   */
  interface Change<Q> {
    Q request(Attempt attempt, long logId);
  }

  final Router router;
  final Nodes nodes;
  final Loop loop;

  /** The client's timeout, in nanoseconds. */
  final long timeout;

  private final Budget budget = new Budget();

  Calls(Router router, long timeout) {
    this.router = router;
    this.timeout = timeout;
    nodes = router.nodes;
    loop = nodes.loop;
  }

  /** A number that no other client will draw. It is never zero. */
  static long uniqueId() {
    return RANDOM.nextLong() | 1;
  }

  /** Waits for an operation, and ends it if the thread is interrupted. */
  <T> T await(Operation<T> operation) throws InterruptedException {
    CompletableFuture<T> outcome = start(operation);
    try {
      return outcome.get();
    } catch (ExecutionException e) {
      throw SwitchyardException.of(e).again();
    } finally {
      outcome.cancel(false);
    }
  }

  /** Gives a future whose stages stay off the loop. To cancel it ends the operation. */
  <T> CompletableFuture<T> async(Operation<T> operation) {
    CompletableFuture<T> inner = start(operation);
    var outer = new CompletableFuture<T>();
    inner.whenCompleteAsync(relayTo(outer), loop.callbacks);
    outer.whenComplete((value, error) -> inner.cancel(false));
    return outer;
  }

  /** Waits, within the timeout, for a future that the loop completes. */
  <T> T inTime(CompletableFuture<T> future, long began) throws InterruptedException {
    try {
      return future.get(began + timeout - now(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw SwitchyardException.of(e).again();
    } catch (TimeoutException e) {
      throw nodes.gaveUp(began);
    }
  }

  /** Has a caller's future fail once the timeout is over. */
  <T> CompletableFuture<T> bounded(CompletableFuture<T> future) {
    long began = now();
    Runnable giveUp = () -> future.completeExceptionally(nodes.gaveUp(began));
    Future<?> timer = loop.after(timeout, () -> loop.callbacks.execute(giveUp));
    future.whenComplete((value, error) -> Loop.cancel(timer));
    return future;
  }

  private <T> CompletableFuture<T> start(Operation<T> operation) {
    var outcome = new CompletableFuture<T>();
    long began = now();
    Runnable begin =
        () -> {
          var scope = new Scope();
          Runnable closed = () -> outcome.completeExceptionally(unknown("the client was closed"));
          loop.onClose.add(closed);
          Future<?> timer =
              loop.after(timeout, () -> outcome.completeExceptionally(nodes.gaveUp(began)));
          outcome.whenComplete(
              (value, error) ->
                  loop.inside(
                      () -> {
                        scope.end();
                        Loop.cancel(timer);
                        loop.onClose.remove(closed);
                      }));
          CompletableFuture.completedFuture(scope)
              .thenCompose(operation::begin)
              .whenComplete(relayTo(outcome));
        };
    if (!loop.enter(begin)) {
      throw Loop.closedError();
    }
    return outcome;
  }

  static <T> BiConsumer<T, Throwable> relayTo(CompletableFuture<T> future) {
    return (value, error) -> {
      if (error == null) {
        future.complete(value);
      } else {
        future.completeExceptionally(SwitchyardException.of(error));
      }
    };
  }

  /** Makes a call that is safe to repeat, for as long as that takes. */
  <Q, R> CompletableFuture<R> call(Scope scope, MethodDescriptor<Q, R> method, Q request) {
    return new Call<>(scope, method, request, 2 * Connection.SILENCE).attempt();
  }

  CompletableFuture<TailResponse> tail(Scope scope, String log) {
    var request = TailRequest.newBuilder().setLog(log).build();
    return new Call<>(scope, LogGrpc.getTailMethod(), request, Connection.SILENCE).attempt();
  }

  /**
   * Makes a change, with a revision from before it.
   *
   * <p>A request may be repeated on its way, unknown to the client. So it takes a new revision only
   * when a node has proved that the change was not made with the old one. Otherwise another caller
   * may have undone the change since.
   *
   * @param log the log whose ID the change needs, or null
   * @param logId that ID, or zero for that of the log which has the name now
   */
  <Q, R> Operation<R> change(
      String log, long logId, MethodDescriptor<Q, R> method, Change<Q> change) {
    long id = uniqueId();
    class Rounds {
      final CompletableFuture<R> outcome = new CompletableFuture<>();
      long pinned = logId;
      int rounds;

      CompletableFuture<R> next(Scope scope) {
        identify(scope, log)
            .whenComplete(
                (found, error) -> {
                  if (error != null) {
                    outcome.completeExceptionally(error);
                    return;
                  }
                  pinned = pinned == 0 ? found.getLogId() : pinned;
                  var attempt =
                      Attempt.newBuilder().setRevision(found.getRevision()).setId(id).build();
                  var call =
                      new Call<>(scope, method, change.request(attempt, pinned), Connection.STALL);
                  call.attempt()
                      .whenComplete(
                          (answer, failure) -> {
                            if (failure == null) {
                              outcome.complete(answer);
                            } else if (SwitchyardException.of(failure).details().getNotMade()) {
                              scope.sleep(loop, Retry.backoff(++rounds), () -> next(scope));
                            } else {
                              outcome.completeExceptionally(
                                  ofAllAttempts(
                                      SwitchyardException.of(failure), call.attempts > 1));
                            }
                          });
                });
        return outcome;
      }
    }
    return new Rounds()::next;
  }

  private CompletableFuture<IdentifyResponse> identify(Scope scope, String log) {
    if (log != null) {
      return call(
          scope, LogGrpc.getIdentifyMethod(), IdentifyRequest.newBuilder().setLog(log).build());
    }
    return call(scope, LogGrpc.getGetRevisionMethod(), GetRevisionRequest.getDefaultInstance())
        .thenApply(found -> IdentifyResponse.newBuilder().setRevision(found.getRevision()).build());
  }

  /** The error of a change, given that of its last attempt. */
  private static SwitchyardException ofAllAttempts(SwitchyardException error, boolean retried) {
    return switch (error.code()) {
      case STALE ->
          unknown(
              "the outcome is unknown: the same thing has been changed meanwhile, perhaps after this change was made; see how it stands, and repeat the call if it is still wanted");
      // The credentials were good for the revision, and so perhaps for a copy of the change.
      case UNAUTHENTICATED -> error.toUnknown();
      // An earlier attempt may have had another access token.
      case FORBIDDEN -> retried ? error.toUnknown() : error;
      default -> error;
    };
  }

  /** Attempts at the active node, one at a time, until one has a final answer. */
  private final class Call<Q, R> {
    private final CompletableFuture<R> outcome = new CompletableFuture<>();
    private final Retry retry = new Retry(nodes, budget);
    private final Scope scope;
    private final MethodDescriptor<Q, R> method;
    private final Q request;
    private final long owedAfter;
    private R response;
    int attempts;

    Call(Scope scope, MethodDescriptor<Q, R> method, Q request, long owedAfter) {
      this.scope = scope;
      this.method = method;
      this.request = request;
      this.owedAfter = owedAfter;
    }

    CompletableFuture<R> attempt() {
      router
          .acquire(scope)
          .thenAccept(this::send)
          .exceptionally(
              error -> {
                outcome.completeExceptionally(error);
                return null;
              });
      return outcome;
    }

    private void send(Connection connection) {
      attempts++;
      response = null;
      var exchange =
          new Exchange<>(
              connection, method, got -> response = got, error -> ended(connection, error));
      scope.waits(exchange::cancel);
      exchange.request(Integer.MAX_VALUE);
      exchange.send(request);
      exchange.halfClose();
      exchange.expect(retry.stretched(owedAfter), true);
    }

    private void ended(Connection connection, SwitchyardException error) {
      if (error == null && response != null) {
        connection.hear(Routing.getDefaultInstance());
        retry.succeeded(0);
        outcome.complete(response);
      } else if (error == null || error.isRetryable()) {
        retry.failed(
            scope, connection, error == null ? unknown(Connection.ENDED) : error, this::attempt);
      } else {
        outcome.completeExceptionally(error);
      }
    }
  }
}
