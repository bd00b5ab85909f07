package io.github.switchyardlog;

import io.github.switchyardlog.v1.AdminGrpc;
import io.github.switchyardlog.v1.DeleteCursorRequest;
import io.github.switchyardlog.v1.Error.Code;
import io.github.switchyardlog.v1.GetChainRequest;
import io.github.switchyardlog.v1.GetChainResponse;
import io.github.switchyardlog.v1.Layout;
import io.github.switchyardlog.v1.LogGrpc;
import io.github.switchyardlog.v1.Policy;
import io.github.switchyardlog.v1.ResetFenceRequest;
import io.github.switchyardlog.v1.Segment;
import io.github.switchyardlog.v1.SetCursorRequest;
import io.github.switchyardlog.v1.SetPolicyRequest;
import io.github.switchyardlog.v1.SwapRequest;
import io.github.switchyardlog.v1.TrimRequest;
import io.github.switchyardlog.v1.TrimResponse;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Function;

/**
 * A handle on one log, which threads may share. Positions are dense from 0, and the tail is the
 * first unwritten one.
 *
 * <p>A call retries across the nodes for the client's timeout, and then fails with {@link
 * SwitchyardException.Unknown}. A change that has timed out, been interrupted or been cancelled may
 * still be made, but never after a later change to the same thing.
 */
public final class Log {
  private final Target target;
  private final Calls calls;

  /** The only log that the handle is for, or zero. */
  private final long id;

  private final Handles handles;
  private final Sender sharedSender;
  private final Writer shared;

  /** Whether the client holds the handle, and so the name of its shared writer. */
  volatile boolean kept;

  Log(Handles handles, Target target, long id) {
    this.handles = handles;
    this.target = target;
    this.id = id;
    calls = target.calls();
    sharedSender = new Sender(target, id, WriterOptions.defaults().independent());
    shared = new Writer(sharedSender, sharedSender.answers.pipeline);
  }

  /** Returns true if the client need no longer hold the handle, until its next append. */
  boolean release() {
    kept = !sharedSender.hasOutlivedWindow();
    return !kept;
  }

  private Writer shared() {
    if (!kept) {
      handles.keep(this);
    }
    return shared;
  }

  static long natural(long number, String what) {
    if (number < 0) {
      throw new IllegalArgumentException(what + " cannot be negative, as " + number + " is");
    }
    return number;
  }

  /** {@return the log's name} */
  public String name() {
    return target.name();
  }

  /**
   * {@return a handle that keeps to the log whose ID {@link #bounds} gave} Once that log is
   * deleted, its reads, its appends, and its changes of trims, cursors, fences and policies fail
   * with {@link SwitchyardException.NoSuchLog}, even if another log has the name.
   */
  public Log only(long logId) {
    return handles.get(name(), logId, () -> new Log(handles, target, logId));
  }

  /**
   * Appends a batch once, through any failure, and returns the position of its first entry when it
   * is durable.
   *
   * <p>All callers share one {@linkplain WriterOptions#independent independent} writer, so
   * concurrent appends travel together. After an interruption or the client's timeout, the batch
   * may still land, whole and at most once.
   */
  public long append(Batch batch) throws InterruptedException {
    return shared().append(batch);
  }

  /** Is {@link #append(Batch)} for one entry. */
  public long append(byte[] entry) throws InterruptedException {
    return append(Batch.of(entry));
  }

  /**
   * Is {@link #append(Batch)} without blocking. The futures complete as a {@link Writer}'s do, and
   * to cancel one does not take its batch back. While 32 MiB are unanswered, they fail at once with
   * {@link SwitchyardException.Refused}.
   */
  public CompletableFuture<Long> appendAsync(Batch batch) {
    return shared().appendAsync(batch);
  }

  /** {@return a new pipelined writer} */
  public Writer writer() {
    return writer(WriterOptions.defaults());
  }

  /** {@return a new writer with these options} */
  public Writer writer(WriterOptions options) {
    var sender = new Sender(target, id, options);
    return new Writer(sender, sender.answers.pipeline);
  }

  /**
   * Makes the caller the log's leader, and shuts out every earlier one, with no lease and no clock.
   *
   * <p>It appends one entry, the announcement, which may be empty but which readers will see. After
   * any error, the announcement may be in the log and the earlier leader may have been shut out.
   * This client's batches of the term are fenced in any later log of the same name.
   *
   * @throws SwitchyardException.Fenced if another candidate has won meanwhile
   */
  public Term lead(byte[] announcement) throws InterruptedException {
    return calls.await(leading(announcement));
  }

  /** Is {@link #lead} without blocking. */
  public CompletableFuture<Term> leadAsync(byte[] announcement) {
    return calls.async(leading(announcement));
  }

  private Calls.Operation<Term> leading(byte[] announcement) {
    Batch announcing = Batch.of(announcement.clone());
    return scope ->
        calls
            .tail(scope, name())
            .thenCompose(
                bounds -> {
                  long logId =
                      id == 0
                          ? bounds.getLogId()
                          : id; // The fence means nothing in a later log of the name.
                  long generation = bounds.getGeneration();
                  long least = target.terms().leastFence(name(), logId, generation);
                  long found =
                      Long.compareUnsigned(bounds.getFence(), least) > 0
                          ? bounds.getFence()
                          : least;
                  var sender = new Sender(target, logId, WriterOptions.defaults());
                  scope.waits(sender::close);
                  Answers.Pipeline pipeline = sender.answers.pipeline;
                  // A sender completes these futures under its lock, so each next step is a task of
                  // its own.
                  Function<Batch, CompletableFuture<Long>> append =
                      batch ->
                          sender
                              .offer(pipeline, batch, false)
                              .whenCompleteAsync((position, error) -> {}, calls.loop::soon);
                  return append
                      .apply(announcing.fence(found, generation))
                      .thenCompose(
                          position -> {
                            // A fence lets its equals through, so adding one could make two
                            // leaders. No two calls get this sum, since a later announcement has a
                            // higher position and no lower fence.
                            long fence = found + position + 1;
                            if (Long.compareUnsigned(fence, found) <= 0) {
                              throw SwitchyardException.of(
                                  Code.INVALID,
                                  "the log's fence is too high to be raised: reset it");
                            }
                            return append
                                .apply(Batch.empty().fence(fence, generation))
                                .thenApply(
                                    start -> {
                                      target.terms().won(name(), logId, generation, fence);
                                      return new Term(fence, generation, start);
                                    });
                          });
                });
  }

  /** {@return a reader of some entries} Close it, unless you read it to its end. */
  public Reader read(Read read) {
    return new Reader(target, id, read, () -> {});
  }

  /**
   * {@return a publisher that makes this read anew for each subscriber} It fetches only a little
   * ahead of the demand. A subscriber is called on a thread that does no I/O, and may block.
   */
  public Flow.Publisher<Entry> publisher(Read read) {
    Objects.requireNonNull(read);
    return subscriber -> new Feed(target, id, read, subscriber).start();
  }

  /**
   * {@return the first unwritten position} It covers every append that was acknowledged, to anyone,
   * before the call.
   */
  public long tail() throws InterruptedException {
    return bounds().tail();
  }

  /** Is {@link #tail} without blocking. */
  public CompletableFuture<Long> tailAsync() {
    return calls.async(scope -> checkTail(scope).thenApply(Bounds::tail));
  }

  /** {@return the tail, with the trim point, the fence and an epoch for a named writer} */
  public Bounds bounds() throws InterruptedException {
    return calls.await(this::checkTail);
  }

  /** Is {@link #bounds} without blocking. */
  public CompletableFuture<Bounds> boundsAsync() {
    return calls.async(this::checkTail);
  }

  private CompletableFuture<Bounds> checkTail(Scope scope) {
    return calls
        .tail(scope, name())
        .thenApply(
            found -> {
              if (id != 0 && found.getLogId() != id) {
                throw SwitchyardException.of(
                    Code.NO_SUCH_LOG,
                    "log \"" + name() + "\" has been deleted, and another has its name");
              }
              return new Bounds(
                  found.getTail(),
                  found.getTrimPoint(),
                  found.getFence(),
                  found.getGeneration(),
                  found.getEpoch(),
                  found.getLogId());
            });
  }

  /**
   * Discards the entries before a position, and returns the trim point, which a cursor may hold
   * lower.
   */
  public long trim(long before) throws InterruptedException {
    return calls.await(trimming(before, false));
  }

  /** Is {@link #trim} without blocking. */
  public CompletableFuture<Long> trimAsync(long before) {
    return calls.async(trimming(before, false));
  }

  /** Withdraws what cursors still hold back of all earlier trims, and returns the trim point. */
  public long cancelTrim() throws InterruptedException {
    return calls.await(trimming(0, true));
  }

  private Calls.Operation<Long> trimming(long before, boolean cancel) {
    var request =
        TrimRequest.newBuilder()
            .setLog(name())
            .setBefore(natural(before, "a position"))
            .setCancel(cancel);
    return calls
        .change(
            name(),
            id,
            LogGrpc.getTrimMethod(),
            (attempt, logId) -> request.setAttempt(attempt).setLogId(logId).build())
        .map(TrimResponse::getTrimPoint);
  }

  /**
   * Creates or moves a named cursor, which keeps the entries from a position on from being trimmed.
   */
  public void setCursor(String name, long position) throws InterruptedException {
    setCursor(name, new Progress(position, 0));
  }

  /** Moves a cursor to where a read has got, with the check of {@link Read#from(Progress)}. */
  public void setCursor(String name, Progress progress) throws InterruptedException {
    calls.await(settingCursor(name, progress));
  }

  /** Is {@link #setCursor(String, Progress)} without blocking. */
  public CompletableFuture<Void> setCursorAsync(String name, Progress progress) {
    return calls.async(settingCursor(name, progress));
  }

  private Calls.Operation<Void> settingCursor(String name, Progress progress) {
    var request =
        SetCursorRequest.newBuilder()
            .setLog(name())
            .setName(name)
            .setPosition(progress.position())
            .setAfterSegmentId(progress.segmentId());
    return calls
        .change(
            name(),
            id,
            LogGrpc.getSetCursorMethod(),
            (attempt, logId) -> request.setAttempt(attempt).setLogId(logId).build())
        .map(done -> null);
  }

  /** Removes a cursor, if it exists. */
  public void deleteCursor(String name) throws InterruptedException {
    var request = DeleteCursorRequest.newBuilder().setLog(name()).setName(name);
    calls.await(
        calls.change(
            name(),
            id,
            LogGrpc.getDeleteCursorMethod(),
            (attempt, logId) -> request.setAttempt(attempt).setLogId(logId).build()));
  }

  /** {@return the positions of the log's cursors, by name} */
  public Map<String, Long> cursors() throws InterruptedException {
    var request = GetChainRequest.newBuilder().setLog(name()).setPageToken("").build();
    GetChainResponse chain =
        calls.await(scope -> calls.call(scope, AdminGrpc.getGetChainMethod(), request));
    return chain.getCursorsMap();
  }

  /**
   * Ends a generation of the fence, unless that has ended already, and returns the one that the log
   * is in. The next generation starts at the given fence, and shuts out every batch of the earlier
   * ones.
   */
  public long resetFence(long generation, long fence) throws InterruptedException {
    var request =
        ResetFenceRequest.newBuilder().setLog(name()).setGeneration(generation).setFence(fence);
    return calls
        .await(
            calls.change(
                name(),
                id,
                LogGrpc.getResetFenceMethod(),
                (attempt, logId) -> request.setAttempt(attempt).setLogId(logId).build()))
        .getGeneration();
  }

  /**
   * Opens a segment with this layout, and returns it once it takes appends.
   *
   * @throws SwitchyardException.Unconfirmed if the protocol cannot carry the load, unless that is
   *     confirmed
   */
  public Segment swap(Layout layout, boolean confirmed) throws InterruptedException {
    var request =
        SwapRequest.newBuilder()
            .setLog(name())
            .setLayout(layout)
            .setRequestId(Calls.uniqueId())
            .setConfirmed(confirmed);
    return calls
        .await(
            calls.change(
                null,
                0,
                AdminGrpc.getSwapMethod(),
                (attempt, none) -> request.setAttempt(attempt).build()))
        .getSegment();
  }

  /**
   * Replaces the log's policy.
   *
   * @throws SwitchyardException.Unconfirmed if it would discard entries at once, unless that is
   *     confirmed
   */
  public void setPolicy(Policy policy, boolean confirmed) throws InterruptedException {
    var request =
        SetPolicyRequest.newBuilder().setLog(name()).setPolicy(policy).setConfirmed(confirmed);
    calls.await(
        calls.change(
            name(),
            id,
            AdminGrpc.getSetPolicyMethod(),
            (attempt, logId) -> request.setAttempt(attempt).setLogId(logId).build()));
  }

  @Override
  public String toString() {
    return "Log[" + name() + "]";
  }
}
