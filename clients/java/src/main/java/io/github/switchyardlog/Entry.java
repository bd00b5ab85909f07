package io.github.switchyardlog;

import com.google.protobuf.ByteString;
import io.github.switchyardlog.v1.Span;
import java.time.Instant;

/** One entry of a log. */
public final class Entry {
  private final long position;
  private final ByteString data;
  private final long tag;
  private final Span span;
  private final long segmentId;

  Entry(long position, ByteString data, long tag, Span span, long segmentId) {
    this.tag = tag;
    this.position = position;
    this.data = data;
    this.span = span;
    this.segmentId = segmentId;
  }

  /** {@return its place in the log} */
  public long position() {
    return position;
  }

  /** {@return a copy of its bytes} */
  public byte[] bytes() {
    return data.toByteArray();
  }

  /** {@return its bytes, without a copy} */
  public ByteString data() {
    return data;
  }

  /** {@return its bytes, read as UTF-8} */
  public String text() {
    return data.toStringUtf8();
  }

  /** {@return its tag, which is 0 unless its batch gave it another} */
  public long tag() {
    return tag;
  }

  /** {@return when it was given its position} This never falls along the log. */
  public Instant time() {
    return Instant.ofEpochSecond(span.getTime().getSeconds(), span.getTime().getNanos());
  }

  /** {@return the fence that it was appended with, which is unsigned} */
  public long fence() {
    return span.getFence();
  }

  /** {@return that fence's generation} */
  public long generation() {
    return span.getGeneration();
  }

  /** {@return the first position of its atomic batch, which is one call of append or send} */
  public long batchStart() {
    return position - (position - span.getBatchStart()) % Math.max(1, span.getBatchSize());
  }

  /** {@return the position after that batch} */
  public long batchEnd() {
    return batchStart() + span.getBatchSize();
  }

  /** {@return what tells it from any other entry that a restore may put at its position} */
  public long segmentId() {
    return segmentId;
  }

  /** {@return the progress of a read that has got just past it} */
  public Progress progress() {
    return new Progress(position + 1, segmentId);
  }

  @Override
  public String toString() {
    return "Entry[position=" + position + ", bytes=" + data.size() + "]";
  }
}
