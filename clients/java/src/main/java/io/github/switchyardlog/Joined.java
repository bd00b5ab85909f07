package io.github.switchyardlog;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * One token's worth of sends. Once sent it never changes, for a token must always carry the same
 * bytes.
 *
 * <p>Entries are encoded as they are queued. That is the copy which frees the caller's arrays, and
 * it leaves the loop one block to send in place of thousands of objects.
 */
final class Joined {
  /** A batch that joins sends is full at this size, and so is a request. */
  static final int FULL_BYTES = 256 << 10;

  /** The most that an entry takes in a request beside its data. */
  static final int ENTRY_OVERHEAD = 4;

  private static final byte ENTRY_TAG =
      io.github.switchyardlog.v1.Batch.ENTRIES_FIELD_NUMBER << 3
          | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** A node too old to keep tags refuses a batch whose entries_each has this added. */
  private static final int HAS_TAGS = 1 << 30;

  /** The future position of one send's first entry. */
  static final class Send extends CompletableFuture<Long> {
    /** Whether a caller has the future, and may have given it code to run. */
    final boolean exposed;

    /** How many entries of earlier sends share the token. */
    private int offset;

    /**
     * It expects the tail that an earlier send of the token leaves, so its own condition is never
     * judged.
     */
    private boolean chained;

    Send(boolean exposed) {
      this.exposed = exposed;
    }
  }

  final Batch.Conditions conditions;
  final ArrayList<Send> sends = new ArrayList<>(1);

  /** How many of the sends are exposed. */
  int exposed;

  /** What it counts for in the buffer, which is at least the length of its encoding. */
  int size;

  /** How many attempts may have landed. */
  int attempts;

  long firstSent;
  long lastSent;
  boolean endsRequest;

  /** Its fence was won in another log than the one that these attempts go to. */
  boolean foreignTerm;

  private byte[] encoded;

  /** It is null until a send has tags, and may be longer or shorter than the entries. */
  private long[] tags;

  private int length;
  private int entries;

  /** How many entries each of its sends has, other than those with none. */
  private int each;

  Joined(Batch.Conditions conditions, byte[] room) {
    this.conditions = conditions;
    encoded = room;
  }

  /**
   * Whether a send may share this token. If a pipeline's batch finds the tail that it expects, so
   * does a send that expects the tail which that batch leaves.
   */
  boolean canTake(Batch batch, int added, boolean independent) {
    int count = batch.entries.length;
    return firstSent == 0
        && batch.conditions.follow(conditions, entries)
        && !(independent && conditions.expectsTail())
        && size + added <= FULL_BYTES
        && entries + count <= Batch.MAX_ENTRIES
        // Readers are told the bounds of each send, which one number gives only if they are alike.
        && (each == 0 || count == 0 || count == each);
  }

  void add(Batch batch, int added, Send send, Buffers buffers) {
    if (length + added > encoded.length) {
      byte[] larger = buffers.take(Math.max(length + added, Math.min(2 * length, FULL_BYTES)));
      System.arraycopy(encoded, 0, larger, 0, length);
      encoded = larger;
    }
    for (byte[] entry : batch.entries) {
      encoded[length++] = ENTRY_TAG;
      int rest = entry.length;
      for (; rest >= 0x80; rest >>>= 7) {
        encoded[length++] = (byte) (rest | 0x80);
      }
      encoded[length++] = (byte) rest;
      System.arraycopy(entry, 0, encoded, length, entry.length);
      length += entry.length;
    }
    if (batch.tags != null) {
      int needed = entries + batch.tags.length;
      if (tags == null || tags.length < needed) {
        tags = tags == null ? new long[needed] : Arrays.copyOf(tags, 2 * needed);
      }
      System.arraycopy(batch.tags, 0, tags, entries, batch.tags.length);
    }
    send.offset = entries;
    send.chained = !sends.isEmpty() && conditions.expectsTail();
    attach(send);
    entries += batch.entries.length;
    each = Math.max(each, batch.entries.length);
    size += added;
  }

  private void attach(Send send) {
    sends.add(send);
    exposed += send.exposed ? 1 : 0;
  }

  boolean hasTags() {
    return tags != null && Batch.anyTag(tags);
  }

  /** Whether it has several sends with entries, and no attempt that may have landed. */
  boolean isDivisible() {
    return each < entries && attempts == 0;
  }

  /** Makes a batch of each send that has entries. Together they have this one's size. */
  List<Joined> divide() {
    var pieces = new ArrayList<Joined>();
    var reader = CodedInputStream.newInstance(encoded, 0, length);
    for (int offset = 0; offset < entries; offset += each) {
      int start = reader.getTotalBytesRead();
      try {
        for (int i = 0; i < each; i++) {
          reader.skipField(reader.readTag());
        }
      } catch (IOException e) {
        throw new AssertionError("this batch encoded its entries itself", e);
      }
      var piece =
          new Joined(conditions.after(offset), new byte[reader.getTotalBytesRead() - start]);
      piece.length = piece.encoded.length;
      System.arraycopy(encoded, start, piece.encoded, 0, piece.length);
      piece.size = piece.length + (offset == 0 ? size - length : 0);
      piece.entries = each;
      piece.tags =
          tags == null || offset >= tags.length
              ? null
              : Arrays.copyOfRange(tags, offset, offset + each);
      piece.each = each;
      piece.firstSent = firstSent;
      pieces.add(piece);
    }
    for (Send send : sends) {
      int index = Math.min(send.offset / each, pieces.size() - 1);
      send.offset -= index * each;
      send.chained &= index == 0 || send.offset > 0;
      pieces.get(index).attach(send);
    }
    return pieces;
  }

  /**
   * Encodes the API's Batch.
   *
   * @param writersGeneration for a batch that names none
   */
  ByteString encode(long sequence, OptionalLong writersGeneration) {
    var rest =
        io.github.switchyardlog.v1.Batch.newBuilder()
            .setSequence(sequence)
            .setFence(conditions.fence())
            .setEntriesEach(each < entries ? each : 0)
            .setDivisible(isDivisible());
    if (hasTags()) {
      rest.setEntriesEach(rest.getEntriesEach() + HAS_TAGS);
      for (int i = 0; i < entries; i++) {
        rest.addTags(i < tags.length ? tags[i] : 0);
      }
    }
    if (conditions.expectsTail()) {
      rest.setExpectTail(conditions.tail());
    }
    if (conditions.namesGeneration()) {
      rest.setGeneration(foreignTerm ? Terms.NO_GENERATION : conditions.generation());
    } else if (writersGeneration.isPresent()) {
      rest.setGeneration(writersGeneration.getAsLong());
    }
    // A node takes entries without a copy only if they come first.
    return UnsafeByteOperations.unsafeWrap(encoded, 0, length).concat(rest.build().toByteString());
  }

  /**
   * Gives back the array of a batch that has landed. Only then is it certain that a request which
   * gRPC may still hold can do nothing with other bytes in it.
   */
  void recycle(Buffers buffers) {
    buffers.give(encoded);
  }

  /** Lets go of the entries, which a slow callback must not keep in memory. */
  void dropEntries() {
    encoded = null;
    tags = null;
  }

  /** Completes the sends that are exposed, or those that are not. */
  void complete(boolean exposed, long position, SwitchyardException error) {
    SwitchyardException stopped =
        error != null && error.isFailedCondition() ? error.toStopped() : error;
    for (Send send : sends) {
      if (send.exposed != exposed) {
        continue;
      }
      if (error == null) {
        send.complete(position + send.offset);
      } else {
        send.completeExceptionally(send.chained ? stopped : error);
      }
    }
  }
}
