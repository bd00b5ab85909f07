# `accept-loss` gives up a whole open segment of `striped`

Found by a review by a model, a loss. **Fixed.**

- **How it showed.** Two nodes of five died, and with them the sequencer and the majority of its successor. `log accept-loss` kept none of 200 acknowledged entries, though each was intact on a running node. It moved them to a file. On `quorum` it kept all 200.
- **Cause.** A successor that cannot be ended may have begun at any batch that the sequencer had not seen committed, so only a proven commit stays. The proof came from an optional method, and its absence counted as "nothing is committed". `striped`, `etcd` and every protocol from outside lacked it. So did a replica that was only slow, and only the asked node's memory was used.
- **Fix.** A protocol must be a [`Prover`](../../loglet/committed.go), which `loglettest` checks. On `striped` the proof is the first gap among the stripes' commit points, and all stripes are closed when one fails, so that none records a commit that is never reported.
  Every running node is also asked for the last commit point that it has heard or saved. If anything that may prove more does not say, and intact batches lie beyond the proof, the command is refused.
- **What is kept.** 196 of the 200, if no remaining node had heard of the last commits. A stripe learns of a commit only with its next batch, so nothing proves the last round of four, which goes to the file. With a reader or the standby on a remaining node, all 200 can stay.
- **Rejected.** A new method in `Store` would stop outside protocols from compiling. A `Lister` already says what is committed, and stands in. For a protocol that is neither, the loss is refused with the method's name.
  To take a seal's tail is wrong, since the successor may have begun below it. To write the segment's commit point with each stripe's batch would prove three more entries, for a change of format on the path of every append.
- **The other optional methods.** Two more fallbacks guessed. Without `Held`, a store ended at its first unreadable batch, even one refused for overload. It is now searched behind the hole: the next 32 batches, and then at doubling distances. A lone batch far behind a hole can still be missed there, so a store that can have holes should have the method.
  Without `FillUncommitted`, unproven batches went to `Fill`, which may record them as committed. That is now refused. The absence of any other costs only speed or a warning, or makes a restore wait.
- **Tests.** `committed_test.go` in `internal/control/repair`, the `Committed` cases of `loglettest` with three planted bugs, `held_test.go` in `loglet`, and `TestAFailureClosesEveryStripeOnce`.
