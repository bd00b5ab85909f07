// Package embedded runs a member of an etcd cluster inside this process. It is the only package of the node that
// imports etcd's server, Raft or bbolt. Package etcd has the client.
//
// The package depends on details that etcd does not promise, so it is correct only for the versions that
// test/layers/etcd_test.go pins. The lists below are what an upgrade must verify again. Fix bugs here, but add no
// feature and no further dependency on etcd's internals. journal/embedded-etcd.md weighs replacing the package.
//
// # Private fields
//
// [privateField] reaches twelve fields by reflection. Ten are reached from etcdserver.EtcdServer:
//
//   - r.Node is replaced by a gate, which keeps a member whose disk has gone back from voting (server.go, gate.go).
//   - r.raftStorage gives the gate the member's position at its start, and lets the member measure and
//     drop the entries that it holds in memory (server.go, backlog.go).
//   - r.storage is wrapped to time each sync of the write-ahead log, so that elections wait for slow disks (syncs.go).
//   - r.transport is used to call a peer at a new address, to see whether a peer is connected, to introduce
//     the peers to a member that joins, and to silence a server that cannot stop (transport.go, join.go).
//   - peerRt, r.transport.pipelineRt and r.transport.streamRt are the HTTP transports to the peers. They are made
//     to ignore proxies, to dial as the node does, and to record which streams fail (calls.go).
//   - inflightSnapshots says that the database is being sent to a peer, when more entries must be kept (backlog.go).
//   - kv is wrapped to check the revision of each record that is read, and to tally each that is written (revisions.go).
//   - beHooks.indexer is wrapped so that each commit also stores a second copy of the applied index,
//     and a checksum of the list of members (tally.go).
//
// Two belong to etcd's storage:
//
//   - store.kvindex, of the MVCC store, gives the tally the revision that a write replaces (tally.go).
//   - tx, of the backend's batch, leads to bbolt's database, in which the list of members is read
//     as the last commit left it (roster.go).
//
// # Log messages
//
// At some points etcd offers no hook but its logger. Nothing fails to compile if one of these messages changes.
//
//   - "started stream reader with remote peer" must be logged by each stream reader, on its own goroutine and before
//     it dials. The reader is held there until the gate is in place (server.go).
//   - "growing db size failed", "writing data failed" and "writeMeta failed" must begin the errors that bbolt logs before
//     it rolls a commit back. The goroutine is parked there, because a rollback on a failing disk ends the process (commit.go).
//   - etcd must report every error that it cannot survive through its logger, at the level Fatal or Panic. The goroutine
//     is parked there, so that the member fails and the node does not (logger.go).
//   - "simple token is not cryptographically signed", "Running http and grpc server on single port. This is not recommended
//     for production." and "quota exceeds the maximum value" warn of deliberate settings, and are only left out of the log (logger.go).
//
// # Formats and behavior
//
//   - bbolt's pages (pages.go), the write-ahead log's files (wal.go), the MVCC records (revisions.go, tally.go), and the
//     buckets of members and the field numbers of a Raft request (roster.go) are read without etcd's help.
//   - server.go and ports.go do what embed.StartEtcd does, so a setting that etcd adds is zero until it is passed on there.
//   - A watch that is catching up reads its records in one range without a limit, and nothing else does (history.go).
//   - etcd passes on a local Raft message that seems to come from one of Raft's own threads (election.go).
//   - etcd takes a start on an empty write-ahead log for a restart, and then asks no peer (join.go).
//   - etcd answers a proposal when any entry with its ID is applied, and then ends the proposal's context (announce.go).
//   - etcd takes one batch of Raft's output at a time, and has synced it when it calls Advance (gate.go, wal.go).
//   - etcd drops applied entries from memory at a fixed interval (backlog.go), and counts a snapshot as
//     applied only once an entry follows it (upkeep.go).
package embedded
