# The sweep after the fixes for older disks

- **Question.** What do fresh seeds find, now that they put one disk back to any moment?
- **Answer.** No new fault of safety, and one outage. Seven seeds of 20,000 failed, and each is explained.
- **Status.** A record.
- **Commits.** The sweep was of `553026d5`. A seed replays only at its commit, so each change to a check was also applied there.

Seeds 1 to 2,000 passed. Then came 20,000 from 30000000000 on, with `-restores 1` in the second thousand of every five.

| Seeds | What failed | Whose fault | What changed |
|---|---|---|---|
| 30000008729, 30000018815, and 30000016488 with a restore | Two members of the `etcd` protocol could vote without its last write | The product's: [Raft's half](../bugs/raft-member-loses-last-write.md). A disk had gone back by less than any node had heard. The simulator's excuse applied only if the membership stayed the same | All three pass with the model of that bug's fix |
| 30000005417, and 30000011279 and 30000016554 with restores | A restored log went on by the word of an older disk | The check's. The machine had since been given a later copy, which no node could refute | The auditor judges a disk again when it is replaced |
| 30000012943 | No service, with two of three nodes up | The product's. One of the first two nodes of a restore was lost before it had recorded the third, which [then took no copies](../bugs/restore-forgets-first-log.md) | After a restore, the third of three needs only one of the others |

At `584b068e`, seeds 1 to 2,000 passed again. Of 1,200 from 31000000000 on with `-restores 2`, 31000000195 failed like the first row, and passes with the same model.

## Other attacks

- **Four of five, after any history.** 2,500 simulated runs of kills, power cuts, pauses and cuts ended with one machine lost, on three, four and five nodes and in lopsided zones. Where there are no witnesses an operator did as `status` said.
  One run waited. Its node had answered pings before its first count was on the disk, which only a simulated node does.
- **Real processes.** On the same four clusters, with `quorum` and `striped` under load, one replica went back by a few milliseconds to 1.5 s while a second was behind and the third was killed, in up to ten rounds each. No entry was lost.
  Ten rounds of kills and restarts, each ending with a machine away, found [one wait whose way out `status` did not name](../bugs/status-names-no-restore.md).
- **Rolling upgrades** of three and of five nodes from `66ff66f` passed.
- **Ten planted bugs** of vouching were tried, and scenarios catch each. The first 150 seeds were tried on eight of them, and caught none.
