package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.MILLISECOND;
import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;

import io.github.switchyardlog.v1.AppendRequest;
import io.github.switchyardlog.v1.Error;
import io.github.switchyardlog.v1.Error.Code;
import io.github.switchyardlog.v1.LogGrpc;
import io.github.switchyardlog.v1.TailResponse;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Who a log knows a writer as, and which log that is. It belongs to the loop. */
final class Identity {
  /** A batch that is out of sequence, and so asks what the log knows of its writer. */
  static final io.github.switchyardlog.v1.Batch QUESTION =
      io.github.switchyardlog.v1.Batch.newBuilder().setSequence(-1).build();

  /** An accepted loss makes a log forget its writers. It takes an outage of at least this long. */
  private static final long LEAST_LOSS_OUTAGE = 2 * SECOND;

  /** It is null while the writer needs an epoch. */
  io.github.switchyardlog.v1.Writer writer;

  long logId;

  /** Whether the nodes can bind a stream. */
  boolean binds;

  /** Whether they keep tags. */
  boolean takesTags;

  /** When the writer last sent something whose answer showed that the log knew it. */
  long checked;

  /**
   * The first sequence number of the epoch if the writer has kept a name of its own making, or else
   * -1.
   */
  long keptNameAt = -1;

  private final Sender sender;
  private final Calls calls;
  private final String log;
  private final WriterOptions options;

  /** The only log that the writer may append to, or zero. */
  private final long onlyLog;

  /**
   * Half of the time for which the log remembers an idle writer, or zero if the epoch cannot be
   * renewed.
   */
  private long renewAfter;

  /**
   * It is kept by both clocks, since the monotonic one stands still while a machine is suspended.
   */
  private long lastUse;

  private long lastUseMillis;

  Identity(Sender sender, long onlyLog) {
    this.sender = sender;
    this.onlyLog = onlyLog;
    calls = sender.target.calls();
    log = sender.target.name();
    options = sender.options;
  }

  /** Whether the writer goes on to a later log of the same name. */
  boolean roams() {
    return options.independent && options.name == null && onlyLog == 0;
  }

  void used(long when) {
    if (when > lastUse) {
      lastUse = when;
      lastUseMillis = System.currentTimeMillis() - (now() - when) / MILLISECOND;
    }
  }

  /** The time since the writer's last use. */
  long idle() {
    return Math.max(now() - lastUse, (System.currentTimeMillis() - lastUseMillis) * MILLISECOND);
  }

  /**
   * Whether the writer should take a new epoch before it sends more.
   *
   * <p>Suppose that the log has forgotten an idle writer, and its next append is sent twice because
   * of a failover. The second attempt is expired, and nobody can tell whether the first one landed.
   * So the writer renews its epoch first, while nothing is unresolved. A wrong clock here can cause
   * that error again, but never a wrong answer.
   */
  boolean isAged() {
    return renewAfter > 0 && idle() > renewAfter;
  }

  /** Whether the log need no longer keep the writer's name. The lock must be held. */
  boolean hasOutlivedWindow() {
    return idle() > 2 * renewAfter;
  }

  /**
   * Whether a loss may have been accepted since the log last knew the writer, which should then ask
   * first.
   */
  boolean wasAway() {
    return now() - Math.max(checked, lastUse) > LEAST_LOSS_OUTAGE;
  }

  /**
   * Takes a new identity if the writer has none, or if the log may have forgotten it. The lock must
   * be held.
   */
  CompletableFuture<?> establish(Scope scope) {
    Backlog backlog = sender.backlog;
    if (writer != null && (backlog.isUnresolved() || !isAged())) {
      // A busy writer makes no other tail check, and would never learn of an upgrade. If this one
      // fails, so will the stream.
      return binds
          ? CompletableFuture.completedFuture(null)
          : calls
              .tail(scope, log)
              .handle((bounds, failure) -> binds = failure == null && bounds.getBindsStreams());
    }
    long began = now();
    int queued = backlog.size();
    // Only the loop changes these, and no stream is open meanwhile.
    long sequence = backlog.sequence;
    long confirmed = backlog.confirmed;
    boolean mayReplay = logId == 0 || sequence < backlog.replayEnd;
    return calls
        .tail(scope, log)
        .thenCompose(
            bounds -> {
              requireOwnLog(bounds);
              var next =
                  io.github.switchyardlog.v1.Writer.newBuilder()
                      .setLogId(bounds.getLogId())
                      .setEpoch(bounds.getEpoch());
              if (options.name == null) {
                // A writer that only needs a new epoch keeps its name, and so its one place in the
                // log's table.
                boolean keeps = writer != null && logId == bounds.getLogId();
                next.setName(keeps ? writer.getName() : randomName());
                sender.locked(
                    () -> {
                      if (!keeps) {
                        backlog.restart();
                      }
                      keptNameAt = keeps ? sequence : -1;
                      backlog.covered = queued;
                      adopt(next.build(), bounds, began);
                    });
                return CompletableFuture.completedFuture(null);
              }
              next.setName(options.name).setReplays(true);
              // An earlier run of the program may have used the next token. An epoch would then be
              // the writer's false word that the token is new, and a log that has forgotten the
              // name would take it again.
              if (mayReplay || options.epoch.isPresent()) {
                keepToGivenEpoch(next);
              }
              return nextSequence(scope, next.build())
                  .thenCompose(
                      used -> {
                        // A gap that begins before the last position that the writer got is not of
                        // its making.
                        long from = used == 0 || used < confirmed ? sequence : used;
                        return useUpExpired(scope, next.build(), from, sequence)
                            .thenRun(
                                () ->
                                    sender.locked(
                                        () -> {
                                          // An earlier run may have sent the next token late. Only
                                          // a log that still knows how far the name went can say
                                          // that it has not landed.
                                          if (used == 0 || used > sequence) {
                                            keepToGivenEpoch(next);
                                          }
                                          backlog.replayEnd = used;
                                          adopt(next.build(), bounds, began);
                                        }));
                      });
            });
  }

  private static String randomName() {
    return "random/"
        + Long.toHexString(Calls.uniqueId())
        + "-"
        + Long.toHexString(Calls.uniqueId());
  }

  private void keepToGivenEpoch(io.github.switchyardlog.v1.Writer.Builder next) {
    options.epoch.ifPresentOrElse(next::setEpoch, next::clearEpoch);
  }

  private void requireOwnLog(TailResponse bounds) {
    long found = bounds.getLogId();
    if (roams() || (logId == 0 || logId == found) && (onlyLog == 0 || onlyLog == found)) {
      return;
    }
    if (bounds.hasCopy()) {
      String message =
          "log \""
              + log
              + "\" is a copy, perhaps of the log in which this writer began; use a new writer";
      throw SwitchyardException.of(
          Error.newBuilder()
              .setCode(Code.EXPIRED)
              .setMessage(message)
              .setValue(1)
              .setAttemptDidNotLand(true)
              .build());
    }
    throw SwitchyardException.of(
        Code.NO_SUCH_LOG, "log \"" + log + "\" has been deleted, and another has its name");
  }

  private void adopt(io.github.switchyardlog.v1.Writer next, TailResponse bounds, long began) {
    if (sender.backlog.generation.isEmpty() && !options.independent) {
      sender.backlog.generation = OptionalLong.of(bounds.getGeneration());
    }
    writer = next;
    logId = bounds.getLogId();
    binds = bounds.getBindsStreams();
    takesTags = bounds.getTakesTags();
    renewAfter =
        options.epoch.isPresent()
            ? 0
            : TimeUnit.MILLISECONDS.toNanos(bounds.getDedupWindowMs()) / 2;
    checked = 0;
    lastUse = 0;
    used(began);
  }

  /** Asks the log how many tokens a named writer has used. */
  private CompletableFuture<Long> nextSequence(
      Scope scope, io.github.switchyardlog.v1.Writer named) {
    var request =
        AppendRequest.newBuilder()
            .setLog(log)
            .setWriter(named)
            .setBatch(QUESTION)
            .setNextAsPosition(true);
    return calls
        .call(scope, LogGrpc.getAppendMethod(), request.build())
        .handle(
            (answer, failure) -> {
              if (failure == null) {
                return answer.getPosition();
              } else if (SwitchyardException.of(failure)
                  instanceof SwitchyardException.OutOfSequence older) {
                return older.next(); // This is how an older node answers.
              }
              throw SwitchyardException.of(failure);
            });
  }

  /**
   * Uses the tokens of batches that have expired without landing, since the log takes only the next
   * number.
   *
   * <p>To give them to later batches would upset a program that counts its own. Each is used by a
   * batch that fails its condition, which stops any late attempt of the old pipeline from landing
   * behind the hole.
   */
  private CompletableFuture<Void> useUpExpired(
      Scope scope, io.github.switchyardlog.v1.Writer named, long from, long to) {
    if (from >= to) {
      return CompletableFuture.completedFuture(null);
    }
    var batch =
        io.github.switchyardlog.v1.Batch.newBuilder()
            .setSequence(from)
            .setGeneration(Terms.NO_GENERATION);
    var request =
        AppendRequest.newBuilder().setLog(log).setWriter(named).setBatch(batch).setSettled(from);
    return calls
        .call(scope, LogGrpc.getAppendMethod(), request.build())
        .handle((answer, failure) -> failure == null ? null : SwitchyardException.of(failure))
        .thenCompose(
            error -> {
              if (error != null
                  && error.code() != Code.FENCED
                  && error.code() != Code.TOKEN_REUSED) {
                throw error;
              }
              return useUpExpired(scope, named, from + 1, to);
            });
  }
}
