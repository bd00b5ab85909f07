package io.github.switchyardlog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/** Three nodes in real processes, n1 to n3, which 'switchyard dev' runs until this is closed. */
final class Cluster implements AutoCloseable {
  /** This bounds every wait. It tells stuck from slow, and is no claim of speed. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final String BINARY = "../../bin/switchyard";

  private final ServerSocket claim = claimPorts();
  private final Process dev;
  private final String manifest;

  /** Starts nodes that do not take a busy machine's pauses for failures. */
  Cluster(Path dir, String... flags) throws IOException, InterruptedException {
    var command =
        new ArrayList<>(
            List.of(
                BINARY,
                "dev",
                "--nodes",
                "3",
                "--dir",
                dir.toString(),
                "--port",
                String.valueOf(claim.getLocalPort() - 199)));
    command.addAll(List.of(flags));
    command.addAll(List.of("--", "--least-silence", "2s"));
    dev =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(dev::destroy));
    Path file = dir.resolve("cluster.json");
    while (!Files.exists(file) || !Files.readString(file).strip().endsWith("}")) {
      assertTrue(dev.isAlive(), "switchyard dev has failed");
      Thread.sleep(20);
    }
    manifest = Files.readString(file);
  }

  /** Every value of a field of the manifest. */
  List<String> fields(String name) {
    return Pattern.compile('"' + name + "\":\\s*\"?([^\",\\s]+)")
        .matcher(manifest)
        .results()
        .map(found -> found.group(1))
        .toList();
  }

  String endpoints() {
    return String.join(",", fields("endpoint"));
  }

  /** The settings of a client that begins at n1, and has no credentials. */
  Client.Builder client() {
    return Client.builder(endpoints()).inOrder().timeout(PATIENCE);
  }

  /** Sends n1 a signal, such as KILL. */
  void signal(String name) throws IOException, InterruptedException {
    assertEquals(
        0,
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + fields("pid").get(0))
            .start()
            .waitFor());
  }

  static List<String> texts(Log log, Read read) {
    return log.read(read).stream().map(Entry::text).toList();
  }

  /** The error with which a future fails. */
  static <T extends Throwable> T failure(Class<T> type, CompletableFuture<?> future) {
    return assertInstanceOf(type, assertThrows(CompletionException.class, future::join).getCause());
  }

  @Override
  public void close() throws IOException {
    dev.destroy();
    dev.onExit().join();
    claim.close();
  }

  /** Claims 200 ports as the Go tests do, by listening on the last. */
  private static ServerSocket claimPorts() throws IOException {
    while (true) {
      int first = 10_000 + 200 * ThreadLocalRandom.current().nextInt(112);
      var claim = new ServerSocket();
      try {
        claim.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), first + 199));
        for (int port = first; port < first + 199; port++) {
          new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        }
        return claim;
      } catch (IOException taken) {
        claim.close();
      }
    }
  }
}
