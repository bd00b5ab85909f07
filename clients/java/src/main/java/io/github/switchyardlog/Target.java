package io.github.switchyardlog;

/**
 * What a log's writers and readers share. Each log has its own budgets, so that a log that is stuck
 * costs no other its retries.
 */
record Target(Calls calls, String name, Budget appendBudget, Budget readBudget, Terms terms) {
  Target(Calls calls, String name, Terms terms) {
    this(calls, name, new Budget(), new Budget(), terms);
  }
}
