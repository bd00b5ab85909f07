package io.github.switchyardlog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.github.switchyardlog.v1.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the conformance suite leaves out: the calls that it lacks, and all that is Java's own. */
class CallsIT {
  @TempDir static Path dir;
  private static Cluster cluster;
  private static Client client;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    cluster = new Cluster(dir);
    client = cluster.client().build();
  }

  @AfterAll
  static void stop() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void errorsCarryTheirNumbers() throws InterruptedException {
    Log log = client.createLog("errors");
    assertThrows(SwitchyardException.LogExists.class, () -> client.createLog("errors"));
    log.append(Batch.of("a", "b", "c"));
    assertEquals(
        3,
        assertThrows(
                SwitchyardException.WrongTail.class, () -> log.append(Batch.of("x").expectTail(2)))
            .tail());
    assertEquals(
        3, assertThrows(SwitchyardException.PastTail.class, log.read(Read.from(9))::next).tail());
    Cluster.failure(
        SwitchyardException.TooLarge.class,
        log.appendAsync(Batch.of(new byte[Batch.MAX_BYTES + 1])));

    Term term = log.leadAsync(new byte[0]).join();
    assertEquals(
        term.fence(),
        assertThrows(SwitchyardException.Fenced.class, () -> log.append(Batch.of("x"))).fence());
    assertEquals(term.generation() + 1, log.resetFence(term.generation(), 0));

    log.setCursor("copy", 1);
    assertEquals(Map.of("copy", 1L), log.cursors());
    assertEquals(1, log.trim(3));
    assertEquals(1, log.cancelTrim());
    log.deleteCursor("copy");
    assertEquals(2, log.trimAsync(2).join());
    assertEquals(
        2,
        assertThrows(SwitchyardException.Trimmed.class, log.read(Read.from(0))::next).trimPoint());

    Log only = log.only(log.bounds().logId());
    assertTrue(client.deleteLog("errors"));
    client.createLog("errors");
    assertThrows(SwitchyardException.NoSuchLog.class, only::tail);
    assertThrows(SwitchyardException.NoSuchLog.class, () -> only.append(Batch.of("x")));
    assertEquals(0, log.append(Batch.of("new")));
  }

  @Test
  void entriesOfEverySizeComeBackAsTheyWereSent() throws InterruptedException {
    Log log = client.createLog("sizes");
    int[] sizes = {0, 1, 127, 128, 16_383, 16_384, Batch.MAX_BYTES, 5};
    var sent = new ArrayList<ByteString>();
    try (Writer writer = log.writer()) {
      for (int size : sizes) {
        byte[] entry = new byte[size];
        ThreadLocalRandom.current().nextBytes(entry);
        sent.add(ByteString.copyFrom(entry));
        writer.send(entry);
        Arrays.fill(entry, (byte) 0); // The writer has its own copy.
      }
    }
    List<Entry> read = log.read(Read.all()).stream().toList();
    assertEquals(sent, read.stream().map(Entry::data).toList());
    assertEquals(
        0, log.read(Read.since(read.get(0).time())).stream().findFirst().orElseThrow().position());
    assertNull(log.read(Read.since(read.get(7).time().plusSeconds(3600))).next());
  }

  @Test
  void stagesRunInOrderAndMayMakeBlockingCalls() throws InterruptedException {
    Log log = client.createLog("stages");
    var seen = new ArrayList<Long>();
    var attached = new CountDownLatch(1);
    try (Writer writer = log.writer()) {
      // A stage that is given to a complete future runs on the caller's thread, so this finds one
      // that is not.
      Thread caller = Thread.currentThread();
      var blocking = new CountDownLatch(1);
      CompletableFuture<Void> stage;
      do {
        stage =
            writer
                .send(Batch.empty())
                .thenRun(
                    () -> {
                      if (Thread.currentThread() != caller) {
                        assertDoesNotThrow(
                            () -> {
                              assertEquals(0, writer.append(Batch.of("inside")));
                              writer.flush();
                              blocking.countDown();
                              attached.await();
                            });
                      }
                    });
      } while (stage.isDone());
      blocking.await();
      for (int i = 0; i < 1000; i++) {
        writer.send(Batch.of("a")).thenAccept(seen::add);
      }
      assertEquals(1001, writer.append(Batch.of("the client works on meanwhile")));
      attached.countDown();
      writer.flush();
      assertTrue(stage.isDone());
      stage.join();
      assertEquals(LongStream.rangeClosed(1, 1000).boxed().toList(), seen);
    }
  }

  @Test
  void closingAWriterReportsItsFailureUnlessItWasResumed() throws InterruptedException {
    Log log = client.createLog("closing");
    Writer failed = log.writer();
    assertSame(failed, failed.resume());
    assertThrows(
        SwitchyardException.WrongTail.class, () -> failed.append(Batch.of("x").expectTail(5)));
    Writer resumed = failed.resume();
    failed.close();
    resumed.send(Batch.of("a"));
    resumed.send(Batch.of("x").expectTail(5));
    assertThrows(SwitchyardException.WrongTail.class, resumed::close);
    assertEquals(List.of("a"), Cluster.texts(log, Read.all()));
  }

  @Test
  void aReaderThatIsNotReadHoldsUpNothingAndLosesNothing() throws InterruptedException {
    Log log = client.createLog("stalled");
    try (Reader stalled = log.read(Read.all().follow())) {
      assertFalse(stalled.await(Duration.ofMillis(1)));
      // This is more than the window of a stream, and so of the connection.
      for (int i = 0; i < 24; i++) {
        log.append(new byte[Batch.MAX_BYTES]);
      }
      assertEquals(24, log.read(Read.all()).stream().count());
      for (int i = 0; i < 24; i++) {
        assertEquals(i, stalled.next().position());
      }
      CompletableFuture.runAsync(
          stalled::close, CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS));
      assertThrows(CancellationException.class, stalled::next);
    }
  }

  @Test
  void aShardGetsItsOwnEntriesAndLearnsHowFarItHasGot() throws InterruptedException {
    Log log = client.createLog("shards");
    long[] tags = {0, 0, 7, -1, 0, 7, 0, 0};
    try (Writer writer = log.writer()) { // It joins these, with tags and without.
      for (int i = 0; i < tags.length; i += 2) {
        writer.send(Batch.of("e" + i, "e" + (i + 1)).tags(tags[i], tags[i + 1]));
      }
    }
    assertArrayEquals(tags, log.read(Read.all()).stream().mapToLong(Entry::tag).toArray());
    assertEquals(List.of("e2", "e3"), Cluster.texts(log, Read.all().tags(7, -1).limit(2)));

    try (Reader shard = log.read(Read.all().tags(7).follow())) {
      assertNull(shard.nextBefore(2));
      assertEquals("e2", shard.nextBefore(8).text());
      Entry second = shard.nextBefore(8);
      assertEquals(
          List.of(5L, 4L, 6L), List.of(second.position(), second.batchStart(), second.batchEnd()));
      log.append(Batch.of("other").tags(9));
      assertNull(shard.nextBefore(log.tail()));
      Progress progress = shard.progress().orElseThrow();
      assertEquals(new Progress(9, second.segmentId()), progress);
      log.setCursor("shard", progress);
      log.append(Batch.of("later").tags(7));
      assertEquals(List.of("later"), Cluster.texts(log, Read.from(progress).tags(7)));
    }
  }

  @Test
  void aCompressedLogReadsAsAnyOther() throws InterruptedException {
    Log log = client.createLog("zstd", Layout.newBuilder().setCompress("zstd").build(), false);
    List<String> sent =
        IntStream.range(0, 5000).mapToObj(i -> i + " of a kind".repeat(i % 50)).toList();
    try (Writer writer = log.writer()) {
      for (String text : sent) {
        writer.send(Batch.of(text));
      }
    }
    assertEquals(sent, Cluster.texts(log, Read.all()));
    assertEquals(sent.subList(1234, 4321), Cluster.texts(log, Read.from(1234).to(4321)));
  }

  private static final class Recorder implements Flow.Subscriber<Entry> {
    final LinkedBlockingQueue<Object> signals = new LinkedBlockingQueue<>();

    Flow.Subscription subscribeTo(Flow.Publisher<Entry> publisher) throws InterruptedException {
      publisher.subscribe(this);
      return (Flow.Subscription) signals.take();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      signals.add(subscription);
    }

    @Override
    public void onNext(Entry entry) {
      signals.add(entry.text());
    }

    @Override
    public void onError(Throwable error) {
      signals.add(error);
    }

    @Override
    public void onComplete() {
      signals.add("complete");
    }
  }

  @Test
  void aSubscriberGetsOnlyWhatItAsksFor() throws InterruptedException {
    Log log = client.createLog("flow");
    log.append(Batch.of("a", "b", "c"));
    var recorder = new Recorder();
    Flow.Subscription subscription = recorder.subscribeTo(log.publisher(Read.all()));
    subscription.request(1);
    assertEquals("a", recorder.signals.take());
    subscription.request(0);
    assertInstanceOf(IllegalArgumentException.class, recorder.signals.take());

    recorder.subscribeTo(log.publisher(Read.from(1))).request(2);
    for (String signal : List.of("b", "c", "complete")) {
      assertEquals(signal, recorder.signals.take());
    }

    subscription = recorder.subscribeTo(log.publisher(Read.from(3).follow()));
    subscription.request(Long.MAX_VALUE);
    subscription.request(Long.MAX_VALUE);
    log.append(Batch.of("d"));
    assertEquals("d", recorder.signals.take());
    client.deleteLog("flow");
    assertInstanceOf(SwitchyardException.NoSuchLog.class, recorder.signals.take());
  }

  @Test
  void aReaderThatHasFailedSeemsToHaveReachedNoPosition() throws InterruptedException {
    Log log = client.createLog("gone");
    log.append(Batch.of("a"));
    try (Reader reader = log.read(Read.all().follow())) {
      assertEquals("a", reader.next().text());
      client.deleteLog("gone");
      assertThrows(SwitchyardException.NoSuchLog.class, reader::next);
      assertThrows(SwitchyardException.NoSuchLog.class, () -> reader.nextBefore(1));
    }
  }

  /** Runs the README's program, which check.sh has built outside the checkout. */
  @Test
  void theReadmesReplicasSeeEachOthersWrites() throws IOException, InterruptedException {
    client.createLog("kv");
    var command =
        new ProcessBuilder(
                "java",
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                "target/readme/classes:target/readme/dependency/*",
                "Store",
                cluster.endpoints())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    Process a = command.start();
    Process b = command.start();
    try {
      assertEquals("null", tell(b, "get colour"));
      assertEquals("ok", tell(a, "put colour red"));
      assertEquals("red", tell(b, "get colour"));
      assertEquals("ok", tell(b, "put colour blue"));
      assertEquals("blue", tell(a, "get colour"));
      a.outputWriter().close();
      assertEquals(0, a.waitFor());

      // The next log of the name has as many entries, and none of them is the replica's.
      client.deleteLog("kv");
      Log next = client.createLog("kv");
      next.append(Batch.of("colour", "green"));
      next.append(Batch.of("colour", "green"));
      assertNull(tell(b, "get colour"));
    } finally {
      a.destroy();
      b.destroy();
    }
  }

  private static String tell(Process replica, String line) throws IOException {
    replica.outputWriter().write(line + "\n");
    replica.outputWriter().flush();
    return replica.inputReader().readLine();
  }
}
