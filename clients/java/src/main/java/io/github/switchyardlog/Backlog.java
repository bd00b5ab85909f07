package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.MILLISECOND;
import static io.github.switchyardlog.Loop.now;

import com.google.protobuf.UnknownFieldSet;
import io.github.switchyardlog.v1.AppendStreamRequest;
import io.github.switchyardlog.v1.Error.Code;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;

/** A writer's unanswered batches, and what to send when. The writer's lock guards it. */
final class Backlog {
  /** How many of a writer's latest answers a log keeps. */
  private static final int MAX_UNANSWERED = 4096;

  private static final int FULL_BATCHES = 512;

  /**
   * A request that is not full waits until fewer than this many are unanswered. What piles up
   * meanwhile shares one request, so batching needs no timer.
   */
  private static final int FEW_REQUESTS = 4;

  private static final int MAX_SENT_BYTES = 16 << 20;

  /**
   * A writer sends a crowded node up to this much at a time. A batch cannot be split later, so a
   * writer whose answer is slow joins the start of its backlog in pieces of that size.
   */
  private static final int TURN_BYTES = 8 << 10;

  private static final long SLOW_ANSWER = 200 * MILLISECOND;

  /** What a batch takes in memory beside its entries and its sends. */
  private static final int BATCH_OVERHEAD = 160;

  /** The sequence number of the oldest batch. */
  long sequence;

  /** The generation of the batches that name none, unless any will do. */
  OptionalLong generation = OptionalLong.empty();

  /**
   * An earlier run of a named writer used the tokens below this. No later batch is sent until those
   * are answered, so that none lands behind one that turns out to have other bytes.
   */
  long replayEnd;

  /** The number after the last batch that got a position, or else the first. */
  long confirmed;

  /**
   * So many of the oldest batches were queued before the writer last asked whether the log knows
   * it.
   */
  int covered;

  /** Whether the node says that its writers queue for seconds. */
  boolean crowded;

  final Buffers buffers = new Buffers();

  private final Answers answers;

  /** The sends of a named writer never share a token. */
  private final boolean named;

  private final boolean independent;

  /** The oldest batches, which have gone on the current stream, and those that are due. */
  private final ArrayDeque<Joined> sent = new ArrayDeque<>();

  private final ArrayDeque<Joined> due = new ArrayDeque<>();

  private long pipelineStart;

  /** How many batches may be unanswered. It is one after a refusal, and each answer adds one. */
  private int allowance = MAX_UNANSWERED;

  private int requests;
  private long sentBytes;
  private long bytes;

  Backlog(WriterOptions options, Answers answers) {
    this.answers = answers;
    named = options.name != null;
    independent = options.independent;
    sequence = options.sequence;
    pipelineStart = sequence;
    confirmed = sequence;
  }

  int size() {
    return sent.size() + due.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  boolean hasSent() {
    return !sent.isEmpty();
  }

  boolean hasSentTags() {
    return sent.stream().anyMatch(Joined::hasTags);
  }

  private Joined oldest() {
    return sent.isEmpty() ? due.peek() : sent.peek();
  }

  /** How many attempts at the oldest batch may have landed. */
  int attempts() {
    return isEmpty() ? 0 : oldest().attempts;
  }

  /** Whether any batch may have landed. None can have, unless the oldest has. */
  boolean isUnresolved() {
    return attempts() > 0;
  }

  long memory() {
    return bytes + (long) size() * BATCH_OVERHEAD;
  }

  void push(Batch batch, int entryBytes, Joined.Send send) {
    int added = entryBytes + batch.entries.length * Joined.ENTRY_OVERHEAD;
    Joined last = due.peekLast();
    if (last == null
        || named
        || size() <= covered
        || passesTurn(last, added)
        || !last.canTake(batch, added, independent)) {
      // After a batch that has filled up, the next will likely be as large.
      boolean filled =
          last != null && last.sends.size() > 1 && last.size + added > Joined.FULL_BYTES;
      last =
          new Joined(batch.conditions, buffers.take(filled ? Math.max(last.size, added) : added));
      due.add(last);
    }
    last.add(batch, added, send, buffers);
    bytes += added;
    answers.sends++;
  }

  /**
   * Whether so many more bytes would make the last batch too large for a turn that it may have to
   * take.
   */
  private boolean passesTurn(Joined last, int added) {
    return isLight()
        && last.size + added > TURN_BYTES
        && (crowded || oldest().firstSent != 0 && now() - oldest().firstSent >= SLOW_ANSWER);
  }

  /** A heavy writer's batches and requests are always large. */
  private boolean isLight() {
    return bytes < Joined.FULL_BYTES;
  }

  /** How many more batches may be sent before one is answered. */
  private int room() {
    return (int) (replayEnd > sequence ? Math.min(replayEnd - sequence, allowance) : allowance)
        - sent.size();
  }

  /** Whether a request should go now. */
  boolean isReady() {
    if (due.isEmpty() || crowded && hasSent()) {
      return false;
    }
    boolean full = due.size() >= FULL_BATCHES || bytes - sentBytes >= Joined.FULL_BYTES;
    return (full || requests < FEW_REQUESTS) && sentBytes < MAX_SENT_BYTES && room() > 0;
  }

  /** Whether the next batch is due its first attempt, which only so many of the oldest may have. */
  boolean mustWait(int mayBegin) {
    return sent.size() >= mayBegin && due.element().attempts == 0;
  }

  /** Fills the next request. At least one batch must be ready, and need not wait. */
  void take(AppendStreamRequest.Builder request, int mayBegin, LongUnaryOperator leastFence) {
    // The batches are encoded already, and protobuf writes an unknown field as it is.
    var batches = UnknownFieldSet.Field.newBuilder();
    int most = crowded && isLight() ? TURN_BYTES : Joined.FULL_BYTES;
    int size = 0;
    long now = now();
    for (int count = Math.min(due.size(), Math.min(FULL_BATCHES, room())); count > 0; count--) {
      if (mustWait(mayBegin) || size > 0 && size + due.element().size > most) {
        break;
      }
      Joined batch = due.remove();
      if (batch.attempts == 0) {
        Batch.Conditions conditions = batch.conditions;
        batch.firstSent = now;
        batch.foreignTerm =
            conditions.fence() != 0
                && Long.compareUnsigned(
                        conditions.fence(), leastFence.applyAsLong(conditions.generation()))
                    < 0;
      }
      batches.addLengthDelimited(batch.encode(sequence + sent.size(), generation));
      batch.attempts++;
      batch.lastSent = now;
      batch.endsRequest = false;
      size += batch.size;
      sent.add(batch);
    }
    sent.getLast().endsRequest = true;
    sentBytes += size;
    requests++;
    request
        .setSettled(sequence)
        .setPipelineStart(pipelineStart)
        .setIndependent(independent)
        .setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(AppendStreamRequest.BATCHES_FIELD_NUMBER, batches.build())
                .build());
  }

  /** Removes the oldest batch. */
  Joined pop() {
    Joined batch = sent.poll();
    if (batch == null) {
      batch = due.remove();
    } else {
      sentBytes -= batch.size;
      requests -= batch.endsRequest ? 1 : 0;
    }
    sequence++;
    covered = Math.max(0, covered - 1);
    bytes -= batch.size;
    allowance = Math.min(allowance + 1, MAX_UNANSWERED);
    return batch;
  }

  /**
   * Notes that the current stream's attempt at the oldest batch did not land. Those behind it still
   * count, since one could land as soon as the oldest has, by way of another node.
   */
  void refused() {
    allowance = 1;
    if (hasSent()) {
      sent.element().attempts--;
    }
  }

  /**
   * Acts on a refusal for a quota of bytes stored, and returns whether the batches now need new
   * tokens.
   *
   * <p>Only one send may cross such a quota, so those of the oldest batch go one by one. The
   * batches that were sent behind it get new tokens in any case, which makes them divisible again.
   */
  boolean divide() {
    if (named || !hasSent() || isUnresolved()) {
      return false;
    }
    rewind();
    if (!due.element().isDivisible()) {
      return due.stream().skip(1).limit(1).anyMatch(next -> next.attempts > 0);
    }
    List<Joined> pieces = due.remove().divide();
    for (int i = pieces.size() - 1; i >= 0; i--) {
      due.addFirst(pieces.get(i));
    }
    return true;
  }

  /** Notes that nothing has landed of what the current stream was sent and has not answered. */
  void turnedAway() {
    sent.forEach(batch -> batch.attempts--);
  }

  /**
   * Stops the pipeline because a batch, which has left the backlog, has failed. Returns whether the
   * log has stopped it too.
   *
   * <p>After a failed condition the log itself stops whatever was sent behind it, and leaves those
   * sequence numbers free. After any other failure, what was sent is unresolved.
   */
  boolean stopAfter(SwitchyardException cause) {
    boolean failedInEarlierRun = cause.code() == Code.STOPPED;
    boolean certain = cause.isFailedCondition() || failedInEarlierRun;
    sequence -= failedInEarlierRun ? 1 : 0;
    if (certain) {
      forgetAttempts();
    }
    failAll(answers.behind(cause), cause);
    return certain;
  }

  /**
   * Fails every batch, which stops a pipeline. Those that cannot have landed get the error, and
   * leave their tokens to the next. The outcome of the others is unknown, for the given cause.
   */
  void failAll(SwitchyardException error, SwitchyardException cause) {
    SwitchyardException unknown = cause.toUnknown();
    long free = sequence;
    while (!isEmpty()) {
      Joined batch = pop();
      free = batch.attempts > 0 ? sequence : free;
      answers.give(batch, 0, batch.attempts > 0 ? unknown : error);
    }
    sequence = free;
    pipelineStart = free;
  }

  /** Makes everything due again, for a new stream. */
  void rewind() {
    while (hasSent()) {
      due.addFirst(sent.removeLast());
    }
    sentBytes = 0;
    requests = 0;
  }

  /** Gives every batch a new token. None may be unresolved under its old one. */
  void restart() {
    sequence = 0;
    pipelineStart = 0;
    forgetAttempts();
  }

  private void forgetAttempts() {
    sent.forEach(batch -> batch.attempts = 0);
    due.forEach(batch -> batch.attempts = 0);
  }
}
