import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: the brokers, a topic, and then "features", "create", or "faults" and its seconds. */
public class Check {
  static String brokers;
  static String topic;
  static TopicPartition partition;

  static Map<String, Object> settings(String... more) {
    var all = new HashMap<String, Object>(Map.of("bootstrap.servers", brokers));
    for (var pair : more) all.put(pair.split("=")[0], pair.split("=")[1]);
    return all;
  }

  static KafkaProducer<String, String> producer(String... more) {
    return new KafkaProducer<>(settings(more), new StringSerializer(), new StringSerializer());
  }

  static KafkaConsumer<String, String> consumer(String... more) {
    return new KafkaConsumer<>(settings(more), new StringDeserializer(), new StringDeserializer());
  }

  static ConsumerRecord<String, String> at(long offset) {
    try (var c = consumer("auto.offset.reset=none", "fetch.max.wait.ms=10")) {
      c.assign(List.of(partition));
      c.seek(partition, offset);
      return c.poll(Duration.ofSeconds(30)).iterator().next();
    }
  }

  static void require(boolean holds, String what) {
    if (!holds) throw new AssertionError(what);
  }

  static void fails(String with, Callable<Object> body) {
    try {
      body.call();
    } catch (Exception e) {
      require((e + " " + e.getCause()).contains(with), "expected " + with + ", but got " + e);
      return;
    }
    throw new AssertionError("expected " + with);
  }

  static void create(NewTopic wanted) throws Exception {
    try (var admin = Admin.create(settings())) {
      admin.createTopics(List.of(wanted)).all().get();
    }
  }

  static void features() throws Exception {
    create(new NewTopic(topic, 1, (short) 3));
    for (var codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
      try (var p = producer("compression.type=" + codec)) {
        var sent = new ProducerRecord<>(topic, 0, 1234L, "k", "v".repeat(200_000));
        sent.headers().add("h", new byte[] {7});
        var got = at(p.send(sent).get().offset());
        require(got.key().equals("k") && got.value().equals(sent.value()), codec);
        require(got.timestamp() == 1234 && got.headers().equals(sent.headers()), codec);
      }
    }
    try (var p = producer("max.request.size=4000000")) {
      require(at(p.send(new ProducerRecord<>(topic, "k", null)).get().offset()).value() == null, "a null");
      fails("RecordTooLarge", () -> p.send(new ProducerRecord<>(topic, "x".repeat(2_000_000))).get());
      require(at(p.send(new ProducerRecord<>(topic, "")).get().offset()).value().isEmpty(), "a record after a failure");
    }
    fails("OffsetOutOfRange", () -> at(1000));
    String[] member = {"group.id=features", "auto.offset.reset=earliest", "heartbeat.interval.ms=200"};
    try (var first = consumer(member); var second = consumer(member)) {
      first.subscribe(List.of(topic));
      require(first.poll(Duration.ofSeconds(30)).count() > 0, "a member's records");
      first.commitSync();
      require(first.committed(Set.of(partition)).get(partition).offset() == first.position(partition), "a commit");
      second.subscribe(List.of(topic));
      fails("GroupMaxSizeReached", () -> second.poll(Duration.ofSeconds(30)));
    }
    try (var p = producer("transactional.id=t")) {
      fails("no transactions", () -> { p.initTransactions(); return null; });
    }
    System.out.println("Java's features work");
  }

  /** Sends numbered records while a member of a group reads them. Each must come once, in order, at the offset that the producer was told. */
  static void faults(int seconds) throws Exception {
    var told = new ArrayList<Future<RecordMetadata>>();
    var pad = " " + "x".repeat(200);
    long[] read = {0};
    try (var p = producer("request.timeout.ms=2000");
        var c = consumer("group.id=faults", "auto.offset.reset=earliest", "request.timeout.ms=2000", "max.poll.records=100000")) {
      c.subscribe(List.of(topic));
      Runnable poll = () -> {
        for (var r : c.poll(Duration.ofMillis(2))) {
          require(r.offset() == read[0] && r.value().equals(read[0] + pad), "record " + read[0] + ", but got " + r);
          read[0]++;
        }
      };
      for (long end = System.nanoTime() + seconds * 1_000_000_000L; System.nanoTime() < end; poll.run()) {
        for (int i = 0; i < 100; i++) told.add(p.send(new ProducerRecord<>(topic, told.size() + pad)));
      }
      for (int i = 0; i < told.size(); i++) require(told.get(i).get().offset() == i, "the offset of record " + i);
      while (read[0] < told.size()) poll.run();
      require(c.endOffsets(List.of(partition)).get(partition) == told.size(), "no more records");
      var retried = p.metrics().entrySet().stream()
          .filter(m -> m.getKey().name().equals("record-retry-total") && m.getKey().group().equals("producer-metrics"))
          .findAny().orElseThrow().getValue().metricValue();
      System.out.printf("Java: %d records, %.0f retried, all once and in order%n", told.size(), retried);
    }
  }

  public static void main(String[] args) throws Exception {
    brokers = args[0];
    topic = args[1];
    partition = new TopicPartition(topic, 0);
    switch (args[2]) {
      case "features" -> features();
      case "create" -> create(new NewTopic(topic, 1, (short) 3).configs(Map.of("flush.messages", "1", "min.insync.replicas", "2")));
      default -> faults(Integer.parseInt(args[3]));
    }
  }
}
