package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.now;
import static io.github.switchyardlog.SwitchyardException.unknown;

import io.github.switchyardlog.v1.LogGrpc;
import io.github.switchyardlog.v1.ReadRequest;
import io.github.switchyardlog.v1.ReadResponse;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Fetches a read's entries on the loop, in order and without gaps, from whichever node is up.
 *
 * <p>It takes a response only while the reader has room for it, and its clocks stand still
 * meanwhile, so that a caller that is slow is not taken for a node that is silent.
 */
final class Fetcher {
  /** How many responses may wait for the reader. */
  private static final int AHEAD = 2;

  /** A read that has no end. */
  private static final long ENDLESS = Long.MAX_VALUE;

  private final Calls calls;
  private final Consumer<Chunk> onChunk;
  private final Consumer<SwitchyardException> onEnd;
  private final Scope scope = new Scope();
  private final Retry retry;
  private final Runnable clientClosed = () -> finish(unknown("the client was closed"));

  /** It is kept such that any node could go on with it. */
  private final ReadRequest.Builder request;

  private int room = AHEAD;
  private boolean counted;
  private Future<?> timer;

  /** When the read last made progress, or zero while it waits for the reader. */
  private long waitingSince;

  /** The position up to which the reader has been given the log. */
  private long delivered = -1;

  private long firstFailure;
  private Stream stream;

  /** The end comes once, with an error or with null, unless the fetcher is stopped. */
  Fetcher(
      Target target,
      ReadRequest.Builder request,
      Consumer<Chunk> onChunk,
      Consumer<SwitchyardException> onEnd) {
    this.request = request.setLog(target.name());
    this.onChunk = onChunk;
    this.onEnd = onEnd;
    calls = target.calls();
    retry = new Retry(calls.nodes, target.readBudget());
  }

  void start() {
    try {
      calls.router.openStream();
    } catch (SwitchyardException tooMany) {
      finish(tooMany);
      return;
    }
    counted = true;
    calls.loop.onClose.add(clientClosed);
    waitingSince = now();
    checkTimeout();
    connect();
  }

  /** Notes that the reader has taken a response. */
  void madeRoom() {
    if (room++ == 0 && !scope.hasEnded()) {
      waitingSince = now();
      stream.idleSince = waitingSince;
      stream.proceedIdly();
    }
  }

  void stop() {
    scope.end();
    Loop.cancel(timer);
    calls.loop.onClose.remove(clientClosed);
    if (stream != null) {
      stream.exchange.cancel();
    }
    if (counted) {
      counted = false;
      calls.router.closeStream();
    }
  }

  private void finish(SwitchyardException error) {
    if (!scope.hasEnded()) {
      stop();
      onEnd.accept(error);
    }
  }

  private void checkTimeout() {
    long left = waitingSince == 0 ? calls.timeout : waitingSince + calls.timeout - now();
    if (left > 0) {
      timer = calls.loop.after(left, this::checkTimeout);
    } else {
      finish(calls.nodes.gaveUp(waitingSince));
    }
  }

  private void connect() {
    calls
        .router
        .acquire(scope)
        .thenAccept(
            connection -> {
              stream = new Stream(connection);
              stream.proceed();
            })
        .exceptionally(this::failed);
  }

  private Void failed(Throwable error) {
    finish(SwitchyardException.of(error));
    return null;
  }

  /** The read at one node. */
  private final class Stream {
    final Exchange<ReadRequest, ReadResponse> exchange;
    long idleSince = now();

    private final Connection connection;

    /** The position of the next entry, or -1 if that is not known yet. */
    private long position = request.hasFrom() ? request.getFrom() : -1;

    private long end = request.hasTo() ? request.getTo() : ENDLESS;

    /** What the latest tail check found. */
    private long tail;

    /** When the wait for the next response began, or zero if none has been asked for. */
    private long asked;

    /**
     * The stream has ended, with this error or with none. That is acted on when a response is next
     * wanted.
     */
    private boolean ended;

    private SwitchyardException failure;

    Stream(Connection connection) {
      this.connection = connection;
      exchange =
          new Exchange<>(
              connection,
              LogGrpc.getReadMethod(),
              this::responded,
              error -> {
                ended = true;
                failure = error;
                if (asked != 0) {
                  proceed();
                }
              });
      exchange.send(request.build());
      exchange.halfClose();
    }

    void proceed() {
      if (!ended) {
        asked = now();
        exchange.request(1);
        exchange.expect(retry.stretched(Connection.SILENCE), false);
      } else if (failure != null) {
        fail(failure);
      } else if (isWhole()) {
        finish(null);
      } else {
        // A proxy may end a stream cleanly, so only the position shows that the read is whole.
        fail(unknown(Connection.ENDED));
      }
    }

    private void fail(SwitchyardException error) {
      exchange.cancel();
      if (!error.isRetryable()) {
        finish(error);
        return;
      }
      firstFailure = retry.isFresh() ? now() : firstFailure;
      retry.failed(
          scope,
          connection,
          error,
          () -> {
            // Streams that each begin well and then fail are no progress.
            if (now() - firstFailure > calls.timeout) {
              finish(calls.nodes.gaveUp(firstFailure));
            } else {
              connect();
            }
          });
    }

    private void responded(ReadResponse response) {
      long took = now() - asked;
      asked = 0;
      Chunk chunk;
      try {
        chunk = accept(response);
      } catch (SwitchyardException wrong) {
        fail(wrong);
        return;
      }
      if (chunk.end > response.getPosition()) {
        retry.succeeded(took);
        idleSince = now();
        waitingSince = idleSince;
        deliver(chunk);
      } else if (chunk.end != delivered) {
        deliver(chunk); // It says where the read starts.
      } else if (now() - idleSince <= retry.stretched(Connection.SILENCE)) {
        proceedIdly();
      } else if (!request.getFollow() || tail > position) {
        fail(unknown(Connection.STALLED));
      } else {
        // A node that has fallen behind looks just like an idle log. A tail check tells them apart.
        calls
            .tail(scope, request.getLog())
            .thenAccept(
                bounds -> {
                  tail = bounds.getTail();
                  retry.succeeded(took);
                  idleSince = now();
                  proceedIdly();
                })
            .exceptionally(Fetcher.this::failed);
      }
    }

    private void deliver(Chunk chunk) {
      delivered = chunk.end;
      room--;
      onChunk.accept(chunk);
      if (chunk.count > 0 && isWhole()) {
        finish(null);
      } else if (room == 0) {
        waitingSince = 0;
      } else {
        proceedIdly();
      }
    }

    private boolean isWhole() {
      return position >= end || request.hasLimit() && request.getLimit() == 0;
    }

    /**
     * A follower of an idle log is owed nothing before its next tail check, however short the
     * timeout.
     */
    void proceedIdly() {
      if (request.getFollow()) {
        waitingSince = idleSince + retry.stretched(Connection.SILENCE) + Connection.SILENCE;
      }
      proceed();
    }

    /** Checks a response, and moves the request past it. */
    private Chunk accept(ReadResponse response) {
      if (request.hasFrom() && request.getFrom() != response.getPosition()) {
        throw unknown(
            "the node sent position "
                + response.getPosition()
                + " instead of "
                + request.getFrom());
      }
      boolean filtered = request.getTagsCount() > 0;
      if (filtered != response.hasNext()) {
        throw SwitchyardException.tooOldForTags();
      }
      connection.hear(response.getRouting());
      var chunk = new Chunk(response, request.hasFrom() ? request.getAfterSegmentId() : 0);
      boolean advanced = chunk.end > response.getPosition();
      position = chunk.end;
      end = response.hasEnd() ? response.getEnd() : end;
      if (request.getLogId() == 0) {
        request.setLogId(response.getLogId());
      }
      if (advanced || request.hasLast() || filtered && !request.hasSince()) {
        // This fixes both ends. If each node took the tail anew, a reader slower than the log might
        // never reach it, and a follower of the last entries would miss those that came as it
        // failed over.
        if (filtered && request.hasLimit()) {
          request.setLimit(Math.max(0, request.getLimit() - chunk.count));
        } else if (request.hasLimit()) {
          end = response.getPosition() + Math.min(request.getLimit(), end - response.getPosition());
          request.clearLimit();
        }
        request.setFrom(position).clearSince().clearLast();
        if (end != ENDLESS) {
          request.setTo(end);
        }
      }
      if (request.hasFrom()) {
        request.setAfterSegmentId(chunk.progressAt(position).segmentId());
      }
      return chunk;
    }
  }
}
