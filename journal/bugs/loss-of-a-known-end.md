# `accept-loss` reports a gap that the log does not make

Found by a test, a wrong answer. **Fixed.**

- **How it showed.** All five members of the `etcd` protocol stopped. `accept-loss` said that positions 0 to 2,000,000,000,000 were lost. The log then went on at position 1, in the old generation, and position 0 needed a second `accept-loss`.
- **Cause.** The sequencer was no member, and still ran. A handover prefers the sequencer's end to one that an operator has accepted, but the command had not allowed for that.
- **Fix.** The command asks a running sequencer for its end. If that is beyond what can be read, it refuses, and says how to let the log go on. The segment is then sealed, and its loss has exact bounds.
- **Limit.** If the copies return before the handover, or the sequencer's end is before the readable one, the log goes on without a gap, and [the command says so](loss-that-is-not-made.md).
  Refusing whenever the sequencer runs was tried, and two simulated scenarios of a second loss need that to be accepted.
- **Tests.** `TestNoEndIsGivenUpThatItsSequencerKnows` in `internal/control/repair`. `test/e2e/given_up_test.go` compares what the command said with what a reader gets.
