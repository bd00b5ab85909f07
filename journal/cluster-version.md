# The cluster version

**Question.** How does a build add formats and messages while any node may still go back to the build before it?
**Answer.** The cluster has [one version](../internal/cluster/version/version.go), which only rises, and only when the operator confirms. Writers of anything new wait for it. This stands.

## The problem

`110b5a70` had a separate way to tell an older peer for each feature. It compared the builds' names, matched the text of an error for a missing method, or looked for a flag in health reports.
The names [were not reliable](bugs/unnamed-builds-pass-for-one.md). Four of the branches for a missing method waived a safety check: such a peer's Raft log counted as empty, its database as intact, its list of revocations as heard, and its marks as agreeing.
Nothing [kept 0.1.0 off the disks](bugs/old-build-opens-new-directories.md) once they held what it misreads.

## Options

Only the last was built. The others were rejected by reasoning, and nothing here was measured, since no append does more than compare two integers.

| Option | Verdict |
|---|---|
| A flag for each feature | Every combination of flags is a state to test, and none stops an older build |
| Rise by itself after the last node's upgrade | The way back would close just as the new build first carries the whole load |
| Check the nodes' reports, then write the version | A node can be restarted with the older build between the check and the write |
| Every node first shuts older builds out, then the store records the version | Chosen. An interrupted attempt leaves some nodes unable to go back, but nothing new has been written, and the command can be repeated |

The price is that every node must be up, or retired, at the confirmation.

## How a released build is refused

A released build cannot be taught a new check, so each refusal uses one that it has already.

| Where | How |
|---|---|
| Its own disk | `node.json` goes from format 7 to 8, with the same contents |
| As a peer, on an empty or older disk | The mesh's greeting says which version the caller supports, and an older build says none. The magic stays, since the builds must talk during the upgrade |
| The metadata store, which matters with an operator's own etcd | At least one node's record is written in value format 3 |
| A backup | It has format 3 |

A new cluster and a restored one start at the newest version. The config database's replicas are clients of the cluster, and have [a gate of their own](../docs/replica.md#upgrades).

## Upgrading only from the previous release

A review of the design by a model counted 45 checks of the version in 48 files, and 16 bugs in code that ran only beside older builds. So a node now serves only from cluster version 3, `version.Oldest`, and an older cluster goes by way of 0.2.1. Every reader of stored data stays.

| What is too old | How it is refused |
|---|---|
| A data directory | `node.json` is read before anything is opened, so nothing in the directory changes |
| The nodes that a new one would join | They name no supported version, so it does not take their cluster's identity |
| The metadata store, as when 0.2.1 runs unconfirmed | The mirror refuses its first contents, and the node ends |

- **Rejected: trusting the version that a directory remembers.** A restored directory keeps its old number until it has joined, so a crash just then would have left it open to no build. The format, which rises first, decides.
- **Rejected: marking a new directory as being at version 3.** If it were refused and then given to 0.2.1, that release would write the newer formats too early.
- **Kept.** `metadata restore` still takes older directories and backups directly, since it begins a new cluster. The clients and the copier still refuse the few calls that an older node would get silently wrong, and package `replica` still restrains older replicas, which no node can refuse.
- **The cost.** A disk that goes back to before 0.2.1 after `upgrade confirm` can no longer rejoin with its copies, and must be emptied. The checked-in directories of each older release are there twice, before and after 0.2.1, so that the tests need no old binary.

## Tests

`make upgrade-check` runs real earlier builds. In its first run the nodes went to the new build, back and forth again, under 134,000 appends from clients of `110b5a70` and 793 compare-and-swaps, and lost none.
`make test` opens directories that three earlier builds wrote. Compressed by gzip each took 2 MB, and by xz 0.7 MB. They name their archive's path, so the test makes that a link into its own directory, and runs take turns.
