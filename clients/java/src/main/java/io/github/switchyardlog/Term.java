package io.github.switchyardlog;

/**
 * One caller's time as the leader of a log. Give it to each of the leader's batches, with {@link
 * Batch#term}.
 *
 * @param fence an unsigned number that no other term of the generation has
 * @param generation the fence's generation
 * @param start the tail when the term began. Earlier leaders wrote only before it, so read up to it
 *     before you write
 */
public record Term(long fence, long generation, long start) {}
