package io.github.switchyardlog;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A client whose only node accepts connections and says nothing. */
class UnreachableTest {
  private ServerSocket silent;

  @BeforeEach
  void listen() throws IOException {
    silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }

  @AfterEach
  void stopListening() throws IOException {
    silent.close();
  }

  private Client.Builder client() {
    return Client.builder("127.0.0.1:" + silent.getLocalPort());
  }

  @Test
  void badSettingsAreRefusedAtOnce(@TempDir Path dir) throws IOException {
    for (String endpoints :
        List.of(
            "",
            "localhost",
            "localhost:0",
            "localhost:70000",
            "localhost:1,",
            "http://localhost:1",
            "me@localhost:1",
            "localhost:1/x")) {
      assertThrows(IllegalArgumentException.class, () -> Client.builder(endpoints), endpoints);
    }
    Client.create("[::1]:7400, localhost:7410").close();
    Path junk = Files.writeString(dir.resolve("junk"), "two\nlines");
    for (Path file : List.of(junk, dir.resolve("absent"))) {
      assertThrows(IllegalArgumentException.class, client().caFile(file)::build);
      assertThrows(IllegalArgumentException.class, client().accessTokenFile(file)::build);
    }
    assertThrows(IllegalArgumentException.class, () -> client().timeout(Duration.ZERO));
    assertThrows(IllegalArgumentException.class, () -> Read.from(-1));
    assertThrows(IllegalArgumentException.class, () -> WriterOptions.named("", 0));
  }

  @Test
  void everyCallTimesOutAsUnknown() throws InterruptedException {
    try (Client client = client().timeout(Duration.ofMillis(50)).build()) {
      Log log = client.log("log");
      assertTrue(
          assertThrows(SwitchyardException.Unknown.class, () -> log.append(Batch.of("a")))
              .mayHaveLanded());
      assertThrows(SwitchyardException.Unknown.class, log::tail);
      assertThrows(SwitchyardException.Unknown.class, () -> log.trim(1));
      assertThrows(SwitchyardException.Unknown.class, log.read(Read.all().follow())::next);
      Cluster.failure(SwitchyardException.Unknown.class, log.appendAsync(Batch.of("a")));
      Cluster.failure(SwitchyardException.Unknown.class, log.leadAsync(new byte[0]));

      Writer writer = log.writer(WriterOptions.defaults().bufferBytes(1));
      CompletableFuture<Long> held = writer.send(Batch.of("a"));
      assertFalse(
          assertThrows(SwitchyardException.Refused.class, () -> writer.send(Batch.of("b")))
              .mayHaveLanded());
      Cluster.failure(SwitchyardException.Unknown.class, writer.flushAsync());
      assertFalse(held.isDone());
      assertThrows(SwitchyardException.Unknown.class, writer::close);
      Cluster.failure(SwitchyardException.Unknown.class, held);
      assertThrows(IllegalStateException.class, () -> writer.send(Batch.of("c")));
    }
  }

  @Test
  void everyWaitCanBeInterrupted() throws InterruptedException {
    try (Client client = client().build()) {
      Log log = client.log("log");
      Writer writer = log.writer(WriterOptions.defaults().bufferBytes(1));
      writer.send(Batch.of("fills the buffer"));
      List<Executable> waits =
          List.of(
              log::tail,
              () -> log.append(Batch.of("a")),
              () -> writer.send(Batch.of("a")),
              writer::flush,
              log.read(Read.all())::next);
      for (var wait : waits) {
        Thread.currentThread().interrupt();
        assertThrows(InterruptedException.class, wait);
      }
      Thread.currentThread().interrupt();
      assertThrows(CancellationException.class, log.read(Read.all()).iterator()::hasNext);
      assertThrows(SwitchyardException.Unknown.class, writer::close);
      assertTrue(Thread.interrupted());
    }
  }

  @Test
  void closingTheClientFailsAllThatWaitsAndEndsItsThreads() throws InterruptedException {
    Client client = client().timeout(ChronoUnit.FOREVER.getDuration()).build();
    Log log = client.log("log");
    Reader reader = log.read(Read.all());
    assertFalse(reader.await(Duration.ZERO));
    List<CompletableFuture<?>> waiting =
        List.of(
            log.tailAsync(),
            log.appendAsync(Batch.of("a")),
            log.writer().send(Batch.of("a")),
            log.leadAsync(new byte[0]));
    List<Thread> threads =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("switchyard-io"))
            .toList();
    assertFalse(threads.isEmpty());
    client.close();

    waiting.forEach(future -> Cluster.failure(SwitchyardException.Unknown.class, future));
    assertThrows(SwitchyardException.Unknown.class, reader::next);
    assertThrows(IllegalStateException.class, log::tail);
    assertThrows(IllegalStateException.class, () -> log.append(Batch.of("a")));
    assertThrows(IllegalStateException.class, () -> log.writer().send(Batch.of("a")));
    assertThrows(IllegalStateException.class, log.read(Read.all())::next);
    for (Thread thread : threads) {
      assertTrue(thread.isDaemon());
      thread.join();
    }
  }
}
