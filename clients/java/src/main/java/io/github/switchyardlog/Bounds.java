package io.github.switchyardlog;

/**
 * What a tail check found.
 *
 * @param tail the first unwritten position
 * @param trimPoint the first readable position
 * @param fence the log's fence at that tail, which is unsigned
 * @param generation the fence's generation
 * @param epoch for {@link WriterOptions#epoch}
 * @param logId tells the log from others that have had its name, for {@link Log#only}
 */
public record Bounds(
    long tail, long trimPoint, long fence, long generation, long epoch, long logId) {}
