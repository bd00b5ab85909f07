package io.github.switchyardlog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.github.switchyardlog.v1.Piece;
import io.github.switchyardlog.v1.ReadResponse;
import io.github.switchyardlog.v1.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkTest {
  private static final Piece PLAIN =
      Piece.newBuilder().addEntries(ByteString.copyFromUtf8("a")).build();

  private static Piece.Builder compressed() {
    byte[] frame = Zstd.compress(PLAIN.toByteArray());
    return Piece.newBuilder()
        .setZstd(ByteString.copyFrom(frame))
        .setPlainSize(PLAIN.getSerializedSize());
  }

  private static Chunk of(int described, Piece.Builder second) {
    var span = Span.newBuilder().setCount(described).setBatchSize(1);
    return new Chunk(
        ReadResponse.newBuilder()
            .setPosition(5)
            .addSpans(span)
            .addPieces(PLAIN)
            .addPieces(second)
            .build(),
        0);
  }

  @Test
  void piecesMayBePlainOrCompressed() {
    Chunk chunk = of(2, compressed());
    assertEquals(5, chunk.next().position());
    assertEquals("a", chunk.next().text());
    assertEquals(7, chunk.progress().position());
  }

  @Test
  void aDamagedResponseIsRefusedWhole() {
    int size = PLAIN.getSerializedSize();
    assertThrows(SwitchyardException.Unknown.class, () -> of(3, compressed()));
    for (Piece.Builder piece :
        List.of(
            compressed().setPlainSize(size - 1),
            compressed().setPlainSize(size + 1),
            compressed().setPlainSize(-1),
            compressed().setZstd(ByteString.copyFromUtf8("no frame")))) {
      assertThrows(SwitchyardException.Unknown.class, () -> of(2, piece));
    }
  }
}
