package io.github.switchyardlog;

/**
 * How far a read has got. Save both numbers, to go on with {@link Read#from(Progress)}.
 *
 * @param position the read has given every entry that it wants before this position
 * @param segmentId tells the entry before that position from any other that a restore may put
 *     there. Zero checks nothing
 */
public record Progress(long position, long segmentId) {
  /** Refuses a negative position. */
  public Progress {
    Log.natural(position, "a position");
  }
}
