# Keeping the embedded etcd

- **Question.** The nodes run etcd's server in process, and patch it through private fields and log messages. Should the metadata store be built on etcd-io/raft instead?
- **Answer.** Not in this release. The patches are confined to one package, whose versions are pinned and which takes only bug fixes. A store on etcd-io/raft is the better design, but it removes this code only once the `etcd` protocol can do without it too.
- **Status.** It stands.
- **Commits.** `3576fcff` moves the code, and `b9f0f466` pins the versions. The other options were weighed and not built, so nothing below is measured but the counts of lines.

## The problem

etcd expects to own its process, and to have a disk that keeps what was synced. Switchyard promises more. A node outlives its disk, a member whose disk has gone back does not vote,
and a flipped bit does not become an answer. etcd has no hook for any of those, so each fix reached further into it:

| Need | What the member does | Lines |
|---|---|--:|
| [Do not vote from an older disk](bugs/raft-member-loses-last-write.md) | Replaces etcd's Raft node, holds its stream readers at a log message, and reads its write-ahead log (`gate`, `server`, `wal`) | 513 |
| [Notice a damaged database](bugs/member-bit-rot.md) | Wraps etcd's store and its commit hook, and walks bbolt's pages (`revisions`, `tally`, `roster`, `pages`, `scrub`, `withhold`) | 816 |
| [Outlive an I/O error](member-retry.md) | Parks etcd's goroutines inside the logger, and starts again on copies of the files (`logger`, `commit`, `reopen`, `mmap`) | 269 |
| [Fail over quickly](metadata-timing.md), also [on slow disks](bugs/store-on-slow-disks.md) | Injects Raft's local messages, and times the syncs (`election`, `resign`, `syncs`, `rest`) | 409 |
| [Call peers as the node does](dialling.md) | Takes over three HTTP transports (`calls`, `join`, `transport`) | 281 |
| [Bound memory](bugs/etcd-overload-memory.md) | Drops entries from etcd's Raft log (`backlog`) | 113 |

That is 2,401 of the package's 3,433 lines, without tests. They use twelve private fields, and stop goroutines at four log messages. [The package's comment](../internal/meta/embedded/doc.go) lists them.
Three costs follow:

- An upgrade of etcd can break a guarantee and still compile. A field that has moved makes the tests fail, but a field that is used differently may not.
- The simulator cannot run etcd, which has its own goroutines, clocks and files. Only the gate has a seeded test of its own, against a bare Raft.
- One bug has no known fix inside the process: [a failed read of bbolt's memory map ends the node](bugs/mapped-file-read-fails.md).

## Options

| Option | Gain | Cost |
|---|---|---|
| Use etcd unpatched, or require an operator's own | No dependency on internals | The losses and crashes in the table come back. An operator's own etcd is also a second system to run |
| Fork etcd and bbolt, and add real hooks | The compiler checks each hook | Every upstream fix must be merged, and the checks all stay. A `replace` directive does not reach programs that import `node`, so the fork needs its own module path |
| Run each member in a child process | A failed disk ends only the child, which fixes the open bug and makes the parking of goroutines needless | The gate and the checks for damage stay. Each local request crosses a socket, and the node must supervise the child |
| Build `metastore.KV` on etcd-io/raft | See below | A new store, a migration, and two implementations for as long as the `etcd` protocol is embedded |
| **Confine the patches, and pin the versions** | No behavior or format changes, and no upgrade happens unnoticed | All three costs remain, and a security fix in etcd needs the list to be verified first |

## What etcd-io/raft would change

The store needs little of etcd. `metastore.KV` has three methods: a read of a prefix, a conditional commit and a watch. Raft's `RawNode` has no goroutine, clock or socket, so it could run on the loop and in the simulator.
The node would hand it every message and tick, which turns the gate and the quick election into ordinary calls. Messages would use the mesh. The keys would be held in memory,
with a log and snapshots in the node's own checksummed files, so there would be no memory map, and an I/O error would be a return value.

The library provides only the agreement. Switchyard would have to write and prove the log's storage, snapshots and their transfer, linearizable reads, the history that watches resume from, and changes of membership.
The rules for a disk that has gone back would still be needed. A running cluster would also have to move its metadata from one store to the other, one node at a time and under load.

Two things decided against doing that now:

1. **It would delete almost nothing.** [The `etcd` protocol](etcd-members.md) keeps users' entries in the same embedded server, and needs the same protections. The client stays too, for [an operator's own etcd](own-etcd.md).
2. **Existing data directories hold etcd's files, and must open whole.** The server has to ship for at least the release that migrates them.

The choice should be made again if the `etcd` protocol stops being embedded, if a needed version of etcd removes something on the list, or if a fix would need a thirteenth field.

## How the package was split

The client and the server called each other's private methods. Now `embedded` imports `etcd`, and the client reaches a member in its own process through one interface, `etcd.Local`.
The other direction needed no interface, but the client of an operator's own etcd would then have depended on the patched server.
Tests of the client that start a member are in `embedded`, because they share its tests' helpers and ways of injecting faults.
