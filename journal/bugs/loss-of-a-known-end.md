# `accept-loss` reports a gap that the log does not make

Found by a test, a wrong answer. **Fixed.**

- **How it showed.** All five members of the `etcd` protocol stopped. `accept-loss` said that positions 0 to 2,000,000,000,000 were lost. The log then went on at position 1, in the old generation, and position 0 needed a second `accept-loss`.
- **Cause.** The sequencer was no member, and still ran. A handover prefers the sequencer's end to one that an operator has accepted, but the command had not allowed for that.
- **Fix.** The command refuses to give up an end that a running sequencer knows, and says how to let the log go on. The segment is then sealed, and its loss has exact bounds.
- **Tests.** `TestNoEndIsGivenUpThatItsSequencerKnows` in `internal/control/repair`. `test/e2e/given_up_test.go` compares what the command said with what a reader gets.
