# What changed in `110b5a70`

These are that release's changes of behaviour from 0.1.0, as they stood then. [The changelog](../releases/110b5a70.md) has its upgrade steps.

## Slower, or waiting where it used to guess

- **On five nodes or more, an append takes about twice as long.** It waits for three fsyncs in series, so that no rollback of one disk can lose it. That is the `witnessed` [commit rule](../../docs/guarantees.md#the-commit-rules).
- An append that follows 2 s of idleness takes two round trips, unless its writer is named. The client first asks whether an accepted loss has made the log forget it.
- Three or four nodes that all lose power and come back one short wait for that machine, or for the `node vouch` that `status` names. So do five that come back two short, and a log with one replica whose node restarts while another is down.
- A restarted member of the metadata store or the `etcd` protocol first has its database checked, and compares its log with the others'. With four voters or more, a restart while another is down costs an election.
- Five voters never shrink below four. With two of five machines gone, bring one back or retire it. Retire all dead machines before you `--wait` for any.
- `node.json` has a checksum. A node whose file fails it, or has been edited, does not start, and says what to do.
- After a restore, the `etcd` protocol's generations are numbered from the time, and a node keeps the data of an earlier one under `etcd/` until you remove it.
- A member of the `etcd` protocol keeps only an eighth of `--memory` in entries for slower ones. One that is further behind is sent the whole database.
- A member that does not answer its leader for 5 s makes `status` unhealthy though its node is up, and is replaced if another node is free.
- A leader of the metadata store or the `etcd` protocol resigns if its entries take over a second longer than its heartbeats to arrive.
- A node stops if the metadata store lacks a write that it has seen. Copying the keys of your own etcd to another now needs `metadata restore`.
- With your own etcd, a change, a new segment's first append and the deletion of a copy wait for a majority of the nodes to save a mark. Without a majority no log is changed or looked up: start nodes, or retire them.
- After a restore, two disks that have each heard more from the other than that holds are of two histories. Both answer for nothing, and keep their identities, until one is taken away and the nodes start again. The counter's file gains optional fields for that.
- If a backup has come through a restore that no node remembers, as a rehearsal's has, its logs are disabled until such a node answers or `log confirm` is run.
- Once the loss of a log's end has been accepted, a read that follows from over 600 million beyond its tail gets `PAST_TAIL`, where it used to wait.
- A restored log whose end is given up goes on at a position that follows from the date, and has 15 digits or more.
- A node whose `segments` is an empty directory waits for its volume, unless every other node is up and has all its copies. `touch segments/new` says that the volume is new.
- `trim`, a new policy, and a cursor that is new, moves back or is deleted are answered once two nodes have saved them, and with `UNKNOWN` if two cannot. A restore keeps them.
- Logs on `etcd` get `REFUSED` when most members lack room for a second copy of their database, or at 31 GiB, and go on after a trim. They slow down for a member that is far behind.
- A planned handover to other nodes needs the votes of most of the old replicas, which it gets during its first write. So they can drop a successor whose nodes are lost. One that is stuck is replaced after 10 s.
- A follower that is far behind gets 1.5 times its log's rate even on busy nodes. On a full link that slows the appends, so a node suspends it while appends queue for 400 ms, or frames for 100 ms if it has more than eight such followers.
- While a log's commits are queueing, a replica that is late is replaced after up to 5 s, and not half a second. The sequencer's and the gateways' windows are bounded in time, and a new log's starts smaller. So a log on slow links recovers from an overload.
- A stall is noticed later behind a very large batch, or after a slow commit. A log leaves a sequencer that is slow only to receive.

## The API and the clients

- **A token lands at most once, however late.** A log keeps a fingerprint of each key or writer's name that it forgets, and answers `EXPIRED`. After a million keys of one principal, fewer on a node that is short of memory, or after an accepted loss,
  a new key or name needs an `epoch`, which an append over HTTP may now carry. Keys that 0.1.0 had already forgotten are not covered. Idle writers outstay the window while the table has room, which can add 8 MB to the checkpoints of a log whose clients come and go.
  On such a log the clients no longer renew the epoch of a named writer that it has forgotten: the writer gets `EXPIRED`, and its program must give one.
  A writer counts as named, and towards that million, unless its name begins with `random/`, and such a name is `INVALID` without an epoch. The clients' own names now do, those of 0.1.0 do not, and a client of your own should.
- The clients report `UNKNOWN` in place of `OUT_OF_SEQUENCE` if an earlier attempt of that batch had no answer.
- **A change that arrives late does nothing.** There are `GetRevision`, `Attempt` and the error `STALE`, and over HTTP `GET /v1/revision` and `?revision=`. The clients use them, and so should scripts that retry. A revision from before a restore is always `STALE`.
- **One call makes its change once.** If an attempt has no answer, and another caller changes the same thing or the store is restored before the retry, the call fails with `UNKNOWN`, where it made the change again.
- A client tries every endpoint within a few rounds of failures, whatever a node has said of it. The time for which it was idle after a broken connection no longer lengthens its attempts to connect.
- Over HTTP, a parameter or body that a call does not take is `INVALID`, and so is a read by HTTP/1.0. A read answers with `Log-Id`, which other calls take as `log_id`.
- `ALREADY_LANDED` always means that the batch landed. A replay whose answer is forgotten gets `EXPIRED` if one of its writer's conditions has failed since its pipeline started.
- A swap whose node cannot tell whether it was made fails with `UNKNOWN`.
- `archive`, `migrate` and `Log.Moving` fail with `SUPERSEDED` if a later move or swap keeps theirs from finishing. By gRPC, give `GetProgress` the `move` that `MoveSegments` returns.
- `log policy` undoes no change that is made at the same time. In Go that is `Log.EditPolicy`.
- In Go, `Log.Only` keeps reads, trims and cursors to one log, so that none reaches a later log of its name.
- A name that no log can have is `INVALID` in every call. Compressed gRPC requests are refused. An error's message has at most 4 KiB. `GetChain` comes in pages if asked, and during a restore it calls a segment `provisional` if its bounds are not yet known.
- In Go, an `ErrUnknown` no longer matches its cause, such as `ErrStopped`. A client opens more connections beyond 4,000 streams, where Python refuses.
- A reused token gets `TOKEN_REUSED` even if the entries end in their own CRC-32C, once every node is upgraded.
- A writer that is closed unanswered lets its call run on, and the next of its name waits for that and backs off. `AppendRequest` has `next_as_position`, which the clients use to ask for a named writer's next number.
  Such questions no longer count as rejected appends. The Python client no longer leaves a task behind for each gRPC connection that a node has ended.
- A stream whose request has queued for 6 s is `REFUSED`, where it waited for 30 s or more. In a deep overload writers therefore reconnect more.
- A read that has not begun fails with `UNKNOWN` after a second at a node that has lost the log's sequencer.
- A read of the `last` entries before `to` starts behind any gap before that, and not only behind the log's last gap.
- Tail checks and reads go on when a handover cannot write to the new segment, as on disks with no byte free.
- A swap whose named nodes cannot serve may succeed on others, and its answer says which. One that keeps failing is set aside for up to 30 s.

## Running it

- `log accept-loss` gives up nothing that a running node can read, and the intact entries behind a lost batch stay in the log. Their segment is copied, with a new kind of batch in each hole,
  so upgrade every node before you give the command. Its answer has `kept_entries`, and `to` is the end of the last hole.
- Damage to an archive costs only the batches that it touches, and no longer their block, unless [a part has another segment's bytes](../bugs/foreign-part-stops-accept-loss.md). A damaged or missing index is written again from the parts, even without a mirror, but [a restore does not find a segment whose index is missing](../bugs/restore-needs-index.md).
- An archive is repaired only at a location that every running node sees, and counts as damaged until each of them can read it there.
- A restore leaves out the segments that a rehearsal has archived, for which descriptions name the last restore. A damaged object in an archive stops only its own log.
- A restore tells a copy with fillers from the segment's older copies and from a rehearsal's, for which its first batch gets a new description, and manifests count each segment's salvages. `accept-loss` keeps the intact entries of a restored segment whose first batch is damaged.
- A restore keeps to a loss that was accepted before it, for which `accept-loss` of a sealed segment waits until two nodes have saved it.
- In a restore, `accept-loss` keeps a segment that has lost its first batch only as far as it is known to have committed, unless its successor is known to have taken over. The rest goes to the file.
- Where intact entries lie inside a lost range, `accept-loss --yes` needs the `--keep` that its dry run gives. The request has `keep_entries`, and Go has `Log.AcceptLossKeeping`. A segment with fillers moves to `striped` with one stripe.
- Until a restored log has gone on, its policy cannot be changed, its cursors cannot be deleted, and no move can be asked for or cancelled. `log confirm` of a disabled log only enables it: give it again, once the log has gone on, to let it be trimmed. `ConfirmLog` takes an `Attempt`.
- A restore withholds segments that 0.1.0 archived and no node remembers, since a rehearsal may have written them. If too few nodes answer to tell, the log is disabled. Descriptions gain a field that tells them from later ones. Manifests have a checksum.
- `accept-loss` is refused while a running node has a member of the `etcd` protocol that is held back and may have the entries.
- A restore that finds two histories of a log, as when it is given a rehearsal's machines or backup, rebuilds nothing, and `status` says where each is.
- A restored node refuses an etcd of your own that still holds the cluster which it has left. Such an etcd has a new key, `switchyard/ancestors`, after a restore.
- With your own etcd, a node that was not restored waits while a restore fills it. A new cluster there has the key `switchyard/restore` too.
- `--retain-bytes` and `--cursor-bytes` count only the padding that a replica really has. A log of small appends on slow disks may keep several times as much as it did, which is what was asked for. Large checkpoints of the deduplication table no longer count either.
- Nodes that were restored from unrelated clusters do not join each other. Nor, without a backup, does one that has missed a restore by 0.1.0 or from an archive alone. With your own etcd, manifests have each node's disk.
- A restore reads back a segment that a move has left in two archives, before it has either copy deleted.
- A node does not start while its peers or the store know of a running namesake, nor at its old address on a directory whose copy they know to have run elsewhere since.
- `take-archives` is made once. If an attempt fails half way it ends with `UNKNOWN`.
- A restore without one machine lets a log go on that was never written, and records which of two rival handovers it goes on from. Manifests have new optional fields for both.
- Every running node must see an archive before copies are given up for it. Archives have new objects under `owners/`, and `*.kept.*` after a takeover. A restored cluster whose owner records are lost needs `take-archives`.
- A deletion is recorded before the log is sealed, and the log rolls if it is abandoned. The timeouts that wait for disks grow while most disks are slow.
- Members of the embedded etcds are scrubbed, and replaced if their keys or their lists of members are damaged. `status` is unhealthy until a restarted node has checked its copies. Repair leaves a twentieth of each disk to appends.
- A caller's part of a TLS handshake, with its certificates, may take 16 KiB at most.
- With access control, a connection that shows no credential is closed after a minute. A retired node's certificate is refused, after a restore too, so such a machine needs a new name. A node that is cut off from the store hears of revocations from the others.
- A node that reaches neither the store nor half of the nodes refuses every access token after about 10 s, and so does a database replica that reaches no node. Use `--as-node` there.
  `access revoke` answers `UNKNOWN` until a majority of the nodes have saved the revocation, and a restore keeps it. `access confirm` waits until every absent node has been started or retired.
  `access confirm --all` refuses the tokens of a backup that was taken by 0.1.0 or during an upgrade: give their IDs. With an own etcd, fewer than half of the nodes take no token, even if it answers.
- A node that is out of descriptors closes connections of a principal that has far more than others. A client certificate's expiry ends its streams, and a database takes no node's certificate as a credential.
- The deduplication tables of the whole cluster take at most half of one node's `--memory`, and those on a node a quarter. Beyond that new writers are `REFUSED`.
- A cluster makes no more logs than its nodes have memory for: about 1,900 with `--memory 1GiB`. Give every node the same.
- `verify` says `NOT CHECKED` of a promise that its run did not test. `make promises` checks the promises from outside.

## Databases and protocols of your own

- The config database has Lock and Election services of its own. A repeated `Lock` or `Campaign` takes a revision, by a client's own recipe too. The delete of a key like `name/1f` takes a tail check. In Go, give `NewServer` its TLS with `configdb.Creds`. After an accepted loss, revisions leap to about 10^15, or past 2^53 if it followed a restore: keep them as 64-bit integers, as etcd's API has them, and not as floats.
- The Lock service's keys are `name/lease#tag`, and none is used twice. Use the key that `Lock` returns.
- After an outage longer than `--log-timeout`, leases get 13 s in which to be renewed. `Lock` and `Campaign` take a tail check. In JSON they, and an unlock, wait for the caller's TCP to acknowledge a byte, and one that takes more than seven tries gets a `100 Continue`. A program that serves `NewHandler` itself needs `configdb.HTTPListener` for that.
- A replica counts its own writes in flight against `--quota`, so close to that they wait for each other.
- After a correction a database keeps its earlier snapshots, and their log, until it has two new ones. Once the log is trimmed, `db skip` refuses an entry from before the cursor `snapshots` or a `snapshots.NAME`, which stands at the oldest snapshot.
- The config database refuses a transaction of more than 256 ranges, one that compares revisions on more than 256 in all its branches together, and a request from another site's web page. Watches, and answers that have not been read, may each take an eighth of `--quota`. Open calls and idle connections may take a quarter, beyond which connections are closed: at most 65,536 stay at the default quota.
- A replica whose access token is refused keeps its state and waits for a new one. So does one whose log is gone, where it stopped: stop it yourself when you delete the log. It restores another cluster's snapshot only if that cluster is an ancestor. No policy overrules its `snapshots` cursor.
- After an accepted loss, replicas that stopped apart pass each other their last commands and compare. If the furthest is alone, too far ahead or tied, or a named replica is not heard, they wait for the new `db vouch`, where they gave its writes up. A durable machine's applied position grows to about 3 KiB, and the snapshot store gains an object, `replicas`.
- A recipe's lock that lands after its unlock does nothing. That takes a new command, which replicas send once none of 0.1.0 has reported for 64 checks, or each has come back upgraded. A start from a snapshot of 0.1.0 counts as such a report. One of 0.1.0 then stops, so there is no way back. The Election service's `Campaign` sends that command too. Package `replica` has `Config.CommandVersion` and `AllUpgraded` for this.
- After a skip or a loss, keys that were written behind the entries left out get new revisions, where they took ones that had been given out. Package `replica` has `Batch.Displaced` for this.
- A transaction that compares a revision keeps its outcome in such a replay, where it mostly failed. Its command has about 21 bytes more, which 0.1.0 passes over. One that is on its way as the correction lands fails with `Unavailable` and no effect. Package `replica` has `Source.Position` and `Batch.Withdrawn` for this. A recipe that waits with a key that has got a new revision fails with `ErrCompacted`, and a `Resign` of one with `FailedPrecondition`.
- So does one that reads a past revision, names one that is yet to come, or compares a range in which over 254 keys fail. That takes a second new command, which replicas send once no older one has reported for 64 checks, and on which an older one stops. It may take several round trips. A compaction's command has about 20 bytes more. Package `replica` has `AllKnow`, and the versions that replicas pass on gain an optional field.
- A loglet's read that ends beyond the tail must return what there is. `Held` is a new, optional method, and `ErrUndecidable` a new error that a seal may return.
- A snapshot of files fails if another lands just before it, where it trimmed the log although its files might be gone.
- `examples/raftloglet` needs `raftd -bootstrap` before its first start. A server that restarts waits for the others, or for `raftd -vouch`.
