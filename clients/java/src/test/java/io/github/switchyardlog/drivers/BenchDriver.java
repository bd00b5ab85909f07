package io.github.switchyardlog.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.github.switchyardlog.Client;
import io.github.switchyardlog.Entry;
import io.github.switchyardlog.Log;
import io.github.switchyardlog.Read;
import io.github.switchyardlog.Reader;
import io.github.switchyardlog.Writer;
import java.util.Arrays;
import java.util.concurrent.FutureTask;

/** Lets test/interfaces measure the client. Its driver.go has the protocol. */
public final class BenchDriver {
  private static final long SETTLE = 2_000_000_000L;

  private final Log log;
  private final byte[] entry;
  private final long most;
  private final long deadline;
  private long count;

  private BenchDriver(Log log, byte[] entry, long most, long nanos) {
    this.log = log;
    this.entry = entry;
    this.most = most;
    deadline = System.nanoTime() + nanos;
  }

  /**
   * The first argument is how many seconds the JVM gets to compile the client, on a log of its own.
   */
  public static void main(String[] all) throws InterruptedException {
    long warmUp = (long) (1e9 * Double.parseDouble(all[0]));
    String[] args = Arrays.copyOfRange(all, 1, all.length);
    String mode = args[0];
    byte[] entry = "x".repeat(Integer.parseInt(args[3])).getBytes(UTF_8);
    long most = Long.parseLong(args[4]);
    long nanos = (long) (1e9 * Double.parseDouble(args[5]));
    try (Client client = Client.builder(args[1]).inOrder().build()) {
      if (warmUp > 0) {
        Log scratch = client.createLog(args[2] + "-warm-up");
        long filled = mode.equals("read") ? count(scratch, "pipelined", entry, most, warmUp) : most;
        count(scratch, mode, entry, filled, warmUp);
        client.deleteLog(scratch.name());
      }
      Log log = client.log(args[2]);
      log.tail();
      var driver = new BenchDriver(log, entry, most, nanos);
      long took = driver.run(mode);
      System.out.println(driver.count + " " + took / 1e9);
    }
  }

  private static long count(Log log, String mode, byte[] entry, long most, long nanos)
      throws InterruptedException {
    var driver = new BenchDriver(log, entry, most, nanos);
    driver.run(mode);
    return driver.count;
  }

  private long run(String mode) throws InterruptedException {
    long began = System.nanoTime();
    switch (mode) {
      case "lone" -> {
        while (more()) {
          check(log.append(entry) == count++);
        }
      }
      case "pipelined" -> {
        try (Writer writer = log.writer()) {
          for (; more(); count++) {
            writer.send(entry);
          }
        }
      }
      case "read" -> {
        ByteString expected = ByteString.copyFrom(entry);
        try (Reader entries = log.read(Read.all())) {
          while (more()) {
            Entry read = entries.next();
            check(read.position() == count++ && read.data().equals(expected));
          }
        }
      }
      default -> {
        return steady();
      }
    }
    return System.nanoTime() - began;
  }

  /** Returns the time of the longest append. */
  private long steady() throws InterruptedException {
    for (long began = System.nanoTime(); System.nanoTime() - began < SETTLE; count++) {
      log.append(entry);
    }
    var input = new FutureTask<>(System.in::readAllBytes);
    new Thread(input).start();
    System.out.println("ready");
    long longest = 0;
    for (; !input.isDone(); count++) {
      long began = System.nanoTime();
      log.append(entry);
      longest = Math.max(longest, System.nanoTime() - began);
    }
    return longest;
  }

  private boolean more() {
    return count < most && (count % 64 != 0 || System.nanoTime() - deadline < 0);
  }

  private void check(boolean right) {
    if (!right) {
      throw new AssertionError("entry " + (count - 1) + " is wrong, or at the wrong position");
    }
  }
}
