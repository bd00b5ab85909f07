package io.github.switchyardlog;

import com.google.protobuf.Timestamp;
import io.github.switchyardlog.v1.ReadRequest;
import java.time.Instant;
import java.util.Arrays;

/**
 * Which entries to read. It never changes: each method returns another.
 *
 * <p>Unless it is told to {@link #follow}, a read ends at the tail, having covered every append
 * that was acknowledged before it began.
 */
public final class Read {
  private static final int MAX_TAGS = 4096;

  final ReadRequest request;

  private Read(ReadRequest.Builder request) {
    this.request = request.build();
  }

  private static ReadRequest.Builder begin() {
    return ReadRequest.newBuilder().setAfterSegmentId(0).setKnowsTags(true).setAcceptsZstd(true);
  }

  /** {@return a read from the trim point} */
  public static Read all() {
    return new Read(begin());
  }

  /** {@return a read from this position} */
  public static Read from(long position) {
    return new Read(begin().setFrom(Log.natural(position, "a position")));
  }

  /**
   * {@return a read that goes on where another had got to} It fails with {@link
   * SwitchyardException.Forked} if the log has been restored without the entry before that.
   */
  public static Read from(Progress progress) {
    return new Read(begin().setFrom(progress.position()).setAfterSegmentId(progress.segmentId()));
  }

  /** {@return a read from the first entry of this time or later that is not trimmed} */
  public static Read since(Instant time) {
    return new Read(
        begin()
            .setSince(
                Timestamp.newBuilder().setSeconds(time.getEpochSecond()).setNanos(time.getNano())));
  }

  /**
   * {@return a read from so many entries before the tail, or before {@link #to}} It starts no
   * earlier than the trim point.
   */
  public static Read last(long entries) {
    return new Read(begin().setLast(Log.natural(entries, "a number of entries")));
  }

  /** {@return this read, ending before the given position} */
  public Read to(long position) {
    return new Read(request.toBuilder().setTo(Log.natural(position, "a position")));
  }

  /** {@return this read, ending after so many entries} */
  public Read limit(long entries) {
    return new Read(request.toBuilder().setLimit(Log.natural(entries, "a number of entries")));
  }

  /**
   * {@return this read, of only the entries that have one of these tags} An entry without a tag has
   * 0. {@link #limit} then counts only those entries, and {@link #last} can only be 0. {@link
   * Reader#progress} tells how far the read has got.
   */
  public Read tags(long... tags) {
    if (tags.length == 0 || tags.length > MAX_TAGS) {
      throw new IllegalArgumentException(
          "a read names 1 to " + MAX_TAGS + " tags, and not " + tags.length);
    }
    return new Read(
        request.toBuilder().clearTags().addAllTags(Arrays.stream(tags).boxed().toList()));
  }

  /** {@return this read, waiting at the tail for more} */
  public Read follow() {
    return new Read(request.toBuilder().setFollow(true));
  }
}
