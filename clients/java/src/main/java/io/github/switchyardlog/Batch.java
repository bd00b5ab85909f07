package io.github.switchyardlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.switchyardlog.v1.Error.Code;
import java.util.Arrays;
import java.util.Collection;

/**
 * Entries that get consecutive positions, all of them or none, and the conditions on that.
 *
 * <p>A batch never changes: each method returns another. It does not copy its arrays, but a writer
 * does, so they may be reused as soon as a send or an append returns.
 */
public final class Batch {
  /** How many bytes the entries of one batch may have together. */
  public static final int MAX_BYTES = 1 << 20;

  /** How many entries one batch may have. */
  public static final int MAX_ENTRIES = 8192;

  /** So many of a batch's tags do not count towards its bytes. */
  private static final int FREE_TAGS = 4096;

  /** The generation matters only if it is named, and the tail only if it is expected. */
  record Conditions(
      boolean expectsTail, long tail, long fence, boolean namesGeneration, long generation) {
    static final Conditions NONE = new Conditions(false, 0, 0, false, 0);

    /** The conditions of a batch that follows on from this one's first so many entries. */
    Conditions after(int entries) {
      return expectsTail
          ? new Conditions(true, tail + entries, fence, namesGeneration, generation)
          : this;
    }

    /** Whether these are the conditions of a batch that follows on from another's entries. */
    boolean follow(Conditions other, int entries) {
      return expectsTail == other.expectsTail
          && (!expectsTail || tail == other.tail + entries)
          && fence == other.fence
          && namesGeneration == other.namesGeneration
          && generation == other.generation;
    }
  }

  final byte[][] entries;
  final Conditions conditions;

  /** One for each entry, or null if all are 0. */
  final long[] tags;

  private Batch(byte[][] entries, long[] tags, Conditions conditions) {
    this.entries = entries;
    this.tags = tags;
    this.conditions = conditions;
  }

  /** {@return a batch with no entries, which can raise the fence or check the tail} */
  public static Batch empty() {
    return new Batch(new byte[0][], null, Conditions.NONE);
  }

  /** {@return a batch of these entries} */
  public static Batch of(byte[]... entries) {
    return new Batch(entries.clone(), null, Conditions.NONE);
  }

  /** {@return a batch of these entries} */
  public static Batch of(Collection<byte[]> entries) {
    return new Batch(entries.toArray(new byte[0][]), null, Conditions.NONE);
  }

  /** {@return a batch of these entries, in UTF-8} */
  public static Batch of(String... entries) {
    return of(Arrays.stream(entries).map(entry -> entry.getBytes(UTF_8)).toList());
  }

  /** {@return this batch, with one tag for each entry} See {@link Read#tags}. */
  public Batch tags(long... tags) {
    if (tags.length != entries.length) {
      throw new IllegalArgumentException(
          "a batch of " + entries.length + " entries needs as many tags, and not " + tags.length);
    }
    return new Batch(entries, anyTag(tags) ? tags.clone() : null, conditions);
  }

  static boolean anyTag(long[] tags) {
    for (long tag : tags) {
      if (tag != 0) {
        return true;
      }
    }
    return false;
  }

  /** {@return this batch, to land at the given position or not at all} */
  public Batch expectTail(long tail) {
    return new Batch(
        entries,
        tags,
        new Conditions(
            true, tail, conditions.fence, conditions.namesGeneration, conditions.generation));
  }

  /** {@return this batch, to land only while the leader of the term has not been deposed} */
  public Batch term(Term term) {
    return fence(term.fence(), term.generation());
  }

  /**
   * {@return this batch, to land only if the log's fence is in the given generation and no higher}
   * It raises the log's fence to its own. Both numbers are unsigned.
   *
   * <p>Equal fences both pass, so take a leader's from {@link Log#lead}. A batch without a fence
   * has fence 0, in the generation in which its pipelined writer began.
   */
  public Batch fence(long fence, long generation) {
    return new Batch(
        entries,
        tags,
        new Conditions(conditions.expectsTail, conditions.tail, fence, true, generation));
  }

  /** Returns how many bytes the batch counts for, unless the batch is over a limit. */
  int checkedSize() {
    long size = tags == null ? 0 : (long) Long.BYTES * Math.max(0, tags.length - FREE_TAGS);
    for (byte[] entry : entries) {
      size += entry.length;
    }
    if (size > MAX_BYTES || entries.length > MAX_ENTRIES) {
      throw SwitchyardException.of(
          Code.TOO_LARGE,
          "a batch of "
              + entries.length
              + " entries and "
              + size
              + " bytes is over the limit of "
              + MAX_ENTRIES
              + " entries and "
              + MAX_BYTES
              + " bytes");
    }
    return (int) size;
  }
}
