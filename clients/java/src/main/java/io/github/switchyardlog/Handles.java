package io.github.switchyardlog;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A client's handles on logs. Any thread may use it.
 *
 * <p>A log keeps each writer's name for its deduplication window, in a table of bounded size. If a
 * client took a new name after each pause, a fleet that appends now and then would fill that table.
 * So a handle that nobody holds is kept, with the name of its shared writer, at least until the log
 * is free to forget that. No other answer rests on a handle.
 */
final class Handles {
  /** So many handles are kept for good, however seldom they are used. */
  static final int FEW = 256;

  /** A log's name, and the ID that {@link Log#only} was given, or zero. */
  private record Key(String name, long id) {}

  private final Map<Key, WeakReference<Log>> all = new HashMap<>();
  private final Set<Log> kept = new HashSet<>();
  private int sweepAt = FEW;

  synchronized Log get(String name, long id, Supplier<Log> make) {
    var key = new Key(name, id);
    Log log = all.containsKey(key) ? all.get(key).get() : null;
    if (log == null) {
      log = make.get();
      all.put(key, new WeakReference<>(log));
    }
    keep(log);
    return log;
  }

  /** Keeps a handle, and drops those that may go each time that the count has doubled. */
  synchronized void keep(Log log) {
    if (!log.kept && kept.size() >= sweepAt) {
      kept.removeIf(Log::release);
      all.values().removeIf(handle -> handle.refersTo(null));
      sweepAt = Math.max(2 * kept.size(), FEW);
    }
    kept.add(log);
    log.kept = true;
  }
}
