package io.github.switchyardlog.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.switchyardlog.Batch;
import io.github.switchyardlog.Bounds;
import io.github.switchyardlog.Client;
import io.github.switchyardlog.Entry;
import io.github.switchyardlog.Log;
import io.github.switchyardlog.Progress;
import io.github.switchyardlog.Read;
import io.github.switchyardlog.Reader;
import io.github.switchyardlog.SwitchyardException;
import io.github.switchyardlog.Term;
import io.github.switchyardlog.Writer;
import io.github.switchyardlog.WriterOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/** Lets the conformance suite drive the client. test/conformance/README.md has the protocol. */
public final class ConformanceDriver {
  private final Map<String, String> args = new HashMap<>();
  private final ArrayDeque<CompletableFuture<Long>> sends = new ArrayDeque<>();
  private Log log;
  private Writer writer;
  private Writer former;
  private Reader reader;

  private ConformanceDriver() {}

  public static void main(String[] none) throws IOException, InterruptedException {
    var driver = new ConformanceDriver();
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      try {
        System.out.println(driver.obey(line.split(" ")));
      } catch (SwitchyardException | CompletionException thrown) {
        System.out.println(
            describe(thrown instanceof CompletionException ? thrown.getCause() : thrown));
      }
    }
  }

  private static String describe(Throwable thrown) {
    if (thrown instanceof SwitchyardException error) {
      return "error "
          + error.code()
          + " "
          + Long.toUnsignedString(error.details().getValue())
          + " "
          + error.getMessage().replace('\n', ' ');
    }
    return (thrown instanceof IllegalArgumentException ? "error INVALID 0 " : "unexpected ")
        + thrown.getMessage();
  }

  private String obey(String[] words) throws InterruptedException {
    args.clear();
    Arrays.stream(words)
        .skip(1)
        .map(word -> word.split("=", 2))
        .forEach(pair -> args.put(pair[0], pair[1]));
    Writer chosen = has("former") ? former : writer;
    switch (words[0]) {
      case "connect" -> connect();
      case "writer" -> replaceWriter();
      case "send" -> sends.add(send(chosen));
      case "abandon" -> send(chosen).cancel(true);
      case "flush" -> chosen.flush();
      case "resume" -> {
        former = writer;
        writer = writer.resume();
      }
      case "read" -> {
        reader.close();
        reader = log.read(read());
      }
      default -> {
        return ask(words[0]);
      }
    }
    return "ok";
  }

  /** Carries out a command whose answer has values. */
  private String ask(String verb) throws InterruptedException {
    return switch (verb) {
      case "append" -> ok(log.append(batch()));
      case "answer" -> ok(sends.remove().join());
      case "trim" -> ok(log.trim(number("before")));
      case "lead" -> {
        Term term = log.lead(args.get("entries").getBytes(UTF_8));
        yield ok(term.fence(), term.generation(), term.start());
      }
      case "bounds" -> {
        Bounds bounds = log.boundsAsync().join();
        yield ok(bounds.tail(), bounds.fence(), bounds.generation());
      }
      case "progress" -> {
        Entry e = reader.nextBefore(number("to"));
        Progress progress = reader.progress().orElseThrow();
        yield e != null
            ? ok("entry")
            : progress.position() < number("to")
                ? "end"
                : ok(progress.position(), progress.segmentId());
      }
      case "next" -> {
        while (has("impatient") && !reader.await(Duration.ofNanos(1))) {
          Thread.yield();
        }
        Entry e = reader.next();
        yield e == null
            ? "end"
            : ok(
                e.position(),
                e.text(),
                e.fence(),
                e.generation(),
                e.batchStart(),
                e.batchEnd(),
                e.segmentId(),
                e.tag());
      }
      default -> throw new IllegalArgumentException("there is no command " + verb);
    };
  }

  private void connect() {
    var builder = Client.builder(args.get("endpoints")).timeout(ChronoUnit.FOREVER.getDuration());
    if (has("ca")) {
      builder
          .caFile(Path.of(args.get("ca")))
          .accessTokenFile(Path.of(args.get("access_token_file")));
    }
    log = builder.build().log(args.get("log"));
    writer = log.writer();
    reader = log.read(Read.all());
  }

  private void replaceWriter() {
    var options =
        has("name")
            ? WriterOptions.named(args.get("name"), number("sequence"))
            : WriterOptions.defaults();
    options = has("epoch") ? options.epoch(number("epoch")) : options;
    writer.abort();
    writer = log.writer(has("independent") ? options.independent() : options);
  }

  private CompletableFuture<Long> send(Writer by) throws InterruptedException {
    try {
      return by.send(batch());
    } catch (SwitchyardException | IllegalArgumentException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  private Batch batch() {
    Batch batch =
        args.get("entries").isEmpty() ? Batch.empty() : Batch.of(args.get("entries").split(","));
    batch = has("tags") ? batch.tags(tags()) : batch;
    batch = has("expect_tail") ? batch.expectTail(number("expect_tail")) : batch;
    return has("fence") || has("generation")
        ? batch.fence(number("fence"), number("generation"))
        : batch;
  }

  private Read read() {
    Read read =
        has("from")
            ? Read.from(new Progress(number("from"), number("after_segment")))
            : has("last") ? Read.last(number("last")) : Read.all();
    read = has("tags") ? read.tags(tags()) : read;
    read = has("to") ? read.to(number("to")) : read;
    read = has("limit") ? read.limit(number("limit")) : read;
    return has("follow") ? read.follow() : read;
  }

  private long[] tags() {
    return Arrays.stream(args.get("tags").split(",")).mapToLong(Long::parseUnsignedLong).toArray();
  }

  private boolean has(String name) {
    return args.containsKey(name);
  }

  private long number(String name) {
    return Long.parseUnsignedLong(args.getOrDefault(name, "0"));
  }

  private static String ok(Object... values) {
    return Arrays.stream(values)
        .map(
            value ->
                value instanceof Long number ? Long.toUnsignedString(number) : value.toString())
        .collect(Collectors.joining(" ", "ok ", ""));
  }
}
