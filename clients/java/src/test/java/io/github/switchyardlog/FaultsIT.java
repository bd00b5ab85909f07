package io.github.switchyardlog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.github.switchyardlog.v1.Layout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultsIT {
  private final Map<Long, String> acknowledged = new ConcurrentHashMap<>();
  private final AtomicBoolean stop = new AtomicBoolean();

  @Test
  void everyAppendLandsOnceThroughASwapAFreezeAndAKill(@TempDir Path dir) throws Exception {
    var threads = Executors.newCachedThreadPool();
    try (var cluster = new Cluster(dir);
        Client client = cluster.client().build()) {
      Log log = client.createLog("log");
      Writer shared = log.writer(WriterOptions.defaults().bufferBytes(4096));
      var senders = new ArrayList<Future<Long>>();
      for (String name : List.of("a", "b")) {
        senders.add(
            threads.submit(
                () ->
                    repeat(
                        "lone-" + name,
                        batch -> CompletableFuture.completedFuture(log.append(batch)))));
        senders.add(threads.submit(() -> repeat("piped-" + name, shared::send)));
      }
      Reader follower = log.read(Read.all().follow());
      var followed = new ArrayList<String>();
      follow(follower, followed, 1000);
      log.swap(Layout.newBuilder().setProtocol("striped").build(), true);
      follow(follower, followed, log.tail() + 1000);
      cluster.signal("STOP");
      follow(follower, followed, log.tail() + 1000);
      cluster.signal("KILL");
      follow(follower, followed, log.tail() + 1000);

      stop.set(true);
      long sent = 0;
      for (Future<Long> sender : senders) {
        sent += sender.get();
      }
      shared.close();
      assertEquals(sent, log.tail());
      follow(follower, followed, sent);
      var next = new HashMap<String, Long>();
      for (int position = 0; position < sent; position++) {
        assertEquals(acknowledged.get((long) position), followed.get(position));
        String[] words = followed.get(position).split(" ");
        assertEquals(next.merge(words[0], 1L, Long::sum) - 1, Long.parseLong(words[1]));
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private interface Append {
    CompletableFuture<Long> of(Batch batch) throws InterruptedException;
  }

  private long repeat(String name, Append append) throws InterruptedException {
    long count = 0;
    for (; !stop.get(); count++) {
      String entry = name + " " + count;
      append.of(Batch.of(entry)).thenAccept(position -> acknowledged.put(position, entry));
      Thread.sleep(count % 8 == 0 ? 1 : 0); // This bounds the test's memory.
    }
    return count;
  }

  private static void follow(Reader follower, List<String> followed, long to)
      throws InterruptedException {
    while (followed.size() < to) {
      Entry entry = follower.next();
      assertEquals(followed.size(), entry.position());
      followed.add(entry.text());
    }
  }
}
