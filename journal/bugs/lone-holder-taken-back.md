# Writes that only one replica holds are taken back after a loss

Found in a review, a loss. **Partly fixed.** It stays for a program whose replicas have no name or no store, and for [one case of an unmounted store](unmounted-store-gives-up.md).

- **How it showed.** After `log accept-loss`, a correction took acknowledged commands from a replica that still had them, and nobody was asked. That replica was (a) alone beyond the gap, where `db vouch` could not
  choose it, (b) alone inside it, (c) too far ahead of two that agreed, (d) in a tie from before the loss, or (e) paused, cut off or restarting for longer than `--recovery-delay`.
- **Cause.** Replicas waited only while two of them held lost commands, and said so. Otherwise a timer decided.
- **Fix.** No replica appends a correction while it, or another that is not outvoted, may be further on than what the correction keeps. A replica beyond the gap says where it is, and passes on its commands
  even to one that has none of the lost ones. It can be vouched for, and then writes one snapshot unconfirmed. Each replica remembers the named ones that reported on its last 64 checks, tells the others, saves the names beside each snapshot, and waits until those are heard.
- **Attack.** A tester of the clients found that a replica which lacked the others' snapshots gave up what those held, once the others were stopped: one with a new `--dir`, or the one inside a `db import` that was then refused.
  Now a replica waits if the log or its cursors tell of a further snapshot, one with no store decides nothing in a database that has any, and `db import` refuses a log with a gap.
- **What it does not cover.** If no replica has a store for snapshots, no other replica could ever start from the state, so the commands go as before. A replica that nobody knows of has only `--recovery-delay` to speak:
  one without a `Config.Name`, which `switchyard db` always sets, or one that no other has seen a report of. No attempt was made to wait for those: a nameless replica is a new one at each start, so nearly every loss would need `db vouch`.
- **Tests.** All of `replica/gap_holders_test.go`. `TestChaos` now fails if a loss takes a command from a replica with state on disk. `TestALossTakesNothingUnaskedFromAReplicaWithoutANameOrAStore` is marked as expected to fail.
- **Cost.** After a loss, a database that lacks a replica waits for that one or for `db vouch`, and so does a lone replica that is not set to be the single one. Reports and the messages at a gap have new optional fields,
  a durable machine's applied position has its peers' names, and the store has a new object, `replicas`.
