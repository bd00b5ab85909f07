package io.github.switchyardlog;

import static io.github.switchyardlog.SwitchyardException.unknown;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.github.switchyardlog.v1.Piece;
import io.github.switchyardlog.v1.ReadResponse;
import io.github.switchyardlog.v1.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries of one response, which may have none and only show progress. It is checked on the
 * loop, so that another node can replace one that is damaged.
 */
final class Chunk {
  /** What a node may put in one message, and so in the pieces of one. */
  private static final long MAX_PLAIN_BYTES = (4 << 20) + (256 << 10);

  final int count;

  /** Where the following response begins. */
  final long end;

  private final ReadResponse response;

  /** The segment ID of the entry before this response's position, or zero. */
  private final long segmentBefore;

  private final List<ByteString> entries;
  private int taken;
  private int spans;
  private Span span;
  private int leftInSpan;

  Chunk(ReadResponse response, long segmentBefore) {
    this.response = response;
    long described = 0;
    for (Span each : response.getSpansList()) {
      described += Integer.toUnsignedLong(each.getCount());
    }
    entries =
        response.getPiecesCount() == 0 ? response.getEntriesList() : open(response.getPiecesList());
    count = entries.size();
    end = response.hasNext() ? response.getNext() : response.getPosition() + count;
    this.segmentBefore =
        end == response.getPosition() && response.getSegmentId() != 0
            ? response.getSegmentId()
            : segmentBefore;
    require(described == count, "spans");
    require(response.getTagsCount() == 0 || response.getTagsCount() == count, "tags");
    require(response.getPositionsCount() == (response.hasNext() ? count : 0), "positions");
    long least = response.getPosition();
    for (int i = 0; i < response.getPositionsCount(); i++) {
      require(response.getPositions(i) >= least, "positions");
      least = response.getPositions(i) + 1;
    }
    require(least <= end, "positions");
  }

  private static void require(boolean holds, String what) {
    if (!holds) {
      throw unknown("the " + what + " of a response do not describe its entries");
    }
  }

  boolean hasNext() {
    return taken < count;
  }

  /** The position of the next entry, or the end if there is none. */
  long position() {
    return !hasNext()
        ? end
        : response.hasNext() ? response.getPositions(taken) : response.getPosition() + taken;
  }

  Progress progress() {
    return progressAt(position());
  }

  Progress progressAt(long position) {
    return new Progress(
        position, position > response.getPosition() ? response.getSegmentId() : segmentBefore);
  }

  Entry next() {
    while (leftInSpan == 0) {
      span = response.getSpans(spans++);
      leftInSpan = span.getCount();
    }
    leftInSpan--;
    long tag = response.getTagsCount() == 0 ? 0 : response.getTags(taken);
    return new Entry(position(), entries.get(taken++), tag, span, response.getSegmentId());
  }

  private static List<ByteString> open(List<Piece> pieces) {
    var all = new ArrayList<ByteString>();
    long plainBytes = 0;
    for (Piece piece : pieces) {
      plainBytes += Integer.toUnsignedLong(piece.getPlainSize());
      require(plainBytes <= MAX_PLAIN_BYTES, "sizes");
      all.addAll((piece.getZstd().isEmpty() ? piece : decompress(piece)).getEntriesList());
    }

    return all;
  }

  private static Piece decompress(Piece piece) {
    try {
      byte[] plain = Zstd.decompress(piece.getZstd().toByteArray(), piece.getPlainSize());
      require(plain.length == piece.getPlainSize(), "sizes");
      return Piece.parseFrom(plain);
    } catch (ZstdException | InvalidProtocolBufferException damaged) {
      throw unknown("a response's compressed entries are damaged: " + damaged.getMessage());
    }
  }
}
