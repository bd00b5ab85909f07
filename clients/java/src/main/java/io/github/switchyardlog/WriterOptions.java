package io.github.switchyardlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.OptionalLong;

/** The options of a {@link Writer}. They never change: each method returns others. */
public final class WriterOptions {
  private static final int MAX_NAME_BYTES = 256;

  /** It is null unless the writer is named. */
  final String name;

  final long sequence;
  final OptionalLong epoch;
  final boolean independent;
  final long bufferBytes;

  private WriterOptions(
      String name, long sequence, OptionalLong epoch, boolean independent, long bufferBytes) {
    this.name = name;
    this.sequence = sequence;
    this.epoch = epoch;
    this.independent = independent;
    this.bufferBytes = bufferBytes;
  }

  /** {@return the options of a pipeline without a name, whose tokens last as long as it does} */
  public static WriterOptions defaults() {
    return new WriterOptions(null, 0, OptionalLong.empty(), false, 32 << 20);
  }

  /**
   * {@return the options of a writer whose sends have the tokens (name, sequence), (name, sequence
   * + 1) and so on}
   *
   * <p>A program that restarts can then send the same batches again, and those that landed get
   * their old positions. A name starts at sequence 0, and must have one writer at a time. Once the
   * log has forgotten a name, a new writer of that name fails with {@code Expired}.
   */
  public static WriterOptions named(String name, long sequence) {
    if (name.isEmpty() || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
      throw new IllegalArgumentException("a writer's name has 1 to " + MAX_NAME_BYTES + " bytes");
    }
    return new WriterOptions(
        name,
        Log.natural(sequence, "a sequence number"),
        OptionalLong.empty(),
        false,
        defaults().bufferBytes);
  }

  /**
   * {@return these options of a named writer, with the epoch that {@link Log#bounds} gave before
   * any of its tokens was first sent} A log that can no longer tell new names from forgotten ones
   * takes only writers that have an epoch.
   */
  public WriterOptions epoch(long epoch) {
    if (name == null) {
      throw new IllegalStateException("only a named writer takes an epoch");
    }
    return new WriterOptions(name, sequence, OptionalLong.of(epoch), independent, bufferBytes);
  }

  // It is off because a failed batch would leave a hole in a write-ahead log. Turn it on when
  // batches do not depend on each other. No gain in speed was measured. See
  // journal/deduplication.md.
  /**
   * {@return these options, with each batch landing or failing by itself} Without a name, the
   * writer also goes on to a later log of the same name.
   */
  public WriterOptions independent() {
    return new WriterOptions(name, sequence, epoch, true, bufferBytes);
  }

  /**
   * {@return these options, with sends waiting while the writer holds so many bytes} The default is
   * 32 MiB.
   */
  public WriterOptions bufferBytes(long bytes) {
    if (bytes <= 0) {
      throw new IllegalArgumentException(
          "a writer's buffer must have at least one byte, and not " + bytes);
    }
    return new WriterOptions(name, sequence, epoch, independent, bytes);
  }
}
