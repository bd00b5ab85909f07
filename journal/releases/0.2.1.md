# Release 0.2.1 (`fcf9d654`)

## To upgrade from 0.2.0

1. [Upgrade the nodes](../../docs/guide/operate.md#upgrade-or-restart) one at a time, under load if you like. Any of them can still go back to 0.2.0, whose clients keep working throughout.
2. Run `switchyard upgrade confirm --yes`. It raises the cluster version to 3. From then on 0.2.0 is refused, as a peer, on these disks and for new backups of the metadata. It also [refuses the segments that are archived from then on](../bugs/old-build-misreads-archive.md), which have format 6.
3. Run `switchyard swap LOG --commit witnessed` for each log that 0.2.0 gave the `fast` [commit rule](../../docs/guarantees.md#the-commit-rules) by default, unless you accept its risk. `log describe` shows the rule. You can do this before the upgrade too.
   Until every node is upgraded, give `log create`, `log copy` and `log restore` that flag, since a node of 0.2.0 may answer.
4. If any log has an archive, run `switchyard metadata take-archives --yes` in the live cluster. Until then, trimmed and deleted segments stay in the archive.

Backups and standbys go on with the new `switchyard`, whose first run replaces each one's cursor. If two backups of a log have one URL, as on two machines, they have shared a cursor: run both before the next trim. 0.2.0 can still restore and continue a backup.

## Changes that break programs

- A log or tenant that stores most of a cluster's bytes [is refused up to a sixteenth of a disk earlier](../../docs/production.md#what-one-tenant-must-leave-to-others), unless it is alone. A smaller one that grows fastest is refused up to an eighth earlier, and a tenant with neighbours gets 15,000 of the 16,000 logs. Keep that much free.
- In Go, Rust and Python, [a writer stays failed](../../docs/api.md#pipelines). `Append` and `Flush` no longer restart a pipeline, and every flush returns the first failure, also in Go if the batch had a `done`, and also for an independent writer.
  Where your program goes on after a failure, add `w = w.Resume()`, or `writer = writer.resume()`. In Python, leaving a `with` block raises a failure that you have caught inside it, so call `close` instead.
- In Python and Rust, a named writer's flush [fails with `AlreadyLanded`](../bugs/flush-confirms-other-entries.md) until the log has compared all the batches of a replay, where it could confirm batches that were not in the log. Flush a replay of over 4,096 batches only at its end, and [begin it where the earlier run began](../../docs/api.md#pipelines). Otherwise, or if that run was before `upgrade confirm`, catch the error and `resume`.
- In Go and Python, a pipeline whose log was deleted never goes on in the next log of that name. Make a new writer for that.
- A restored node that brings its old disk over five seconds after the new cluster began, or with the embedded store was restored only after it began, [waits until you admit it](../bugs/live-disk-joins-rehearsal.md), where it could join a rehearsal for good. In your restore, run `switchyard node admit NAME` after you start such a node, even without TLS.
- A restore [disables a log with archived segments that no disk or backup leads to](../bugs/clone-continues-lost-segment.md), where it could serve a clone's entries unasked. Run `log confirm` if no clone has ever run.
- A name that the log has forgotten [can no longer skip sequence numbers](../bugs/new-name-skips-numbers.md). So over HTTP or in a client of 0.2.0, a named writer that goes on after `EXPIRED` gets `OUT_OF_SEQUENCE` if the log has changed segments or been idle meanwhile. Upgrade the client, or go on from the number in that error, with a new epoch.
- In Python, `generation=0` now means generation 0 even without a fence, as does `append --generation 0`. Leave it out to name none.
- A new log gets the `witnessed` commit rule, so on five nodes or more its appends take [about twice as long](../../docs/performance.md), or three times at a low rate. `--commit fast` asks for the other.
- Every integer flag is [decimal](../bugs/octal-positions.md), so `--from 0100` means 100. Write `0x`, `0o` and `0b` numbers in decimal.
- `append --writer` [refuses a last line of text from a pipe that has no newline](../bugs/interrupt-lands-half-a-line.md), since its producer may have died. End the line, or use `< FILE`.
- `append --writer` [fails if its input ends among the lines that the log no longer remembers](../bugs/rerun-confirms-other-lines.md), where it printed dashes and exited with 0. Repeat the whole input, or give new lines a new name.
  It also fails if the log cannot compare those lines, and it cannot read them back. Give it the `read` grant, or send only the rest, with `--sequence`.
- `read --follow` with `--to` or `--limit` exits with 1 if a signal stops it before that end.
- In the SQLite example, `Replica::open` is `async`, and replicas of 0.2.0 do not see new snapshots. Upgrade all the replicas before the next `.snapshot`, and delete the earlier snapshot after it.
- `--until` is refused if the backup or standby that it reads may end before that time. Leave it out to get all that is there.
- A copier's cursor has the copy's ID at the end of its name. A copy that is deleted and made again, or a backup that is moved to another disk, no longer takes over the old cursor: the copier names it, for `cursor delete`. If you go back to the copier of 0.2.0, delete the new cursor once that has run.
- A database that this release's `db fork` has prepared needs replicas of this release: one of 0.2.0 stops at the fork. Its revisions are about 2 × 10^18, so from then on use only this release's `db fork` on copies of it.
- `db fork` of a log that has lost entries needs the snapshots' URLs, or `--without-snapshot`.
- At cluster version 1, `log reset-fence` is refused until `upgrade confirm`. `log accept-loss` [needs every node that is up to run 0.2.0 or later](../bugs/loss-during-upgrade.md) and one of this release to answer, and raises the version to 2.
- While a database has [a running replica of an older release](../bugs/older-replica-obeys-unasked.md), `db skip` is refused, and the replicas give up nothing after a loss. Upgrade or stop that replica.
- After a skip or a loss, a config database also waits for `db bump-revision --imported 0` if [it may have lost its fork](../bugs/lost-fork-lowers-revision.md), if 0.2.0 forked it, or if at version 3 it would reuse revisions.
- `db`, `db import` and `db fork` refuse [another state machine's log](../bugs/database-enters-foreign-log.md), and one that has entries but none from a replica. If that is a stray line in a new log, delete the log and create it again.
- With access control and at cluster version 3, `switchyard db` [lets only its log's admins append there](../bugs/appender-stops-replicas.md). Give `admin` on that log to whoever runs `db skip`, `db vouch` and the like.
- The config database refuses three rare requests: at version 3, [a lock that also names a revision](../bugs/take-lost-its-stamp.md), so run `db upgrade` first; [a write that scans a large database many times](../bugs/slow-transaction.md), so split it;
  and [one that names a revision which keys have since moved beyond](../bugs/moved-key-takes-lock.md), so read them again.
- If one of three voters has lost its data, and another restarts before the first has been replaced, the metadata store or the `etcd` protocol now waits for `switchyard node vouch`, as it does while the first is down. So it does if two of five are empty or down. `status` says so.
- A node or a replica [no longer begins a directory again](../bugs/store-makes-its-root-again.md) that has gone missing or empty, since the volume may only be unmounted. If an archive or a store of snapshots is lost for good, or replicas are to move to an empty one, run `mkdir -p DIR/.unfinished`.
- A client that has led a log with `Lead` [is `FENCED` in the next log of that name](../bugs/term-enters-next-log.md), for every fence up to that term's. Call `Lead` there, or use a new client for fences of your own.
- After an accepted loss, replicas with no store, or beside a silent one with no name, [wait where they gave writes up unasked](../bugs/lone-holder-taken-back.md). Run the `db vouch` that they log.
- After an accepted loss, replicas also wait for one of each store that has a `snapshots.NAME` cursor, so delete those of replicas that have gone. A replica with no store that it can write to sets a cursor `replica-HASH` before its first command.

## Fixes

- On `quorum` and `striped`, [a machine that has been replaced confirms no stale tail](../bugs/replaced-machine-still-runs.md), once every node is upgraded. On five nodes or more a tail check now needs three, so two that are left alone serve no reads.
- Reads [outlast restarts and failovers on disks with no byte free](../bugs/no-space-stops-reads.md), and a node that needs space to start waits for it. Each data directory holds 12 MiB of its reserve in the file `ballast`.
- A swap that has failed [stops its log no more](../bugs/unmet-swap.md) until its nodes have taken a trial append.
- While a majority waits for `node vouch` or a dead voter, [reads that have a `log_id` go on](../bugs/restart-beside-dead-node.md) if only one node is down, and other callers' errors say what to do. With `--certs`, both last only 10 s.
- An idle Go writer [asks after 2 s whether the log still knows it](../bugs/silent-spare-hides-loss.md), where it could get `EXPIRED` just after an accepted loss. A watch's `loss_mark` is now always zero.
- While too few clocks agreed, a node [judged and dated access tokens by its own](../bugs/tokens-judged-by-wrong-clock.md), however wrong.
- With no quota, one tenant could stop the others by [filling the disks or the `etcd` protocol](../bugs/appender-fills-disks.md), or by [using up the limit on logs or the memory for tokens](../bugs/unbounded-logs.md).
- A new voter's promotion [outlasts a crash of all nodes](../bugs/promotion-forgotten-in-crash.md) just after `status --wait` has passed.
- Running commands [follow the cluster to a new authority](../bugs/new-authority-strands-clients.md), and so can a Go program, with `client.WithTLSFunc`.
- A retired machine's key [passed for a member of an embedded etcd, and could turn a node against the others](../bugs/retired-key.md).
- A command that gives up [prints what `status` says is wrong](../bugs/restart-beside-dead-node.md). That takes up to a third of `--timeout` more, and at most 5 s.
- On fewer than five nodes, a replica that has lost its last writes no longer [ends a segment beside an empty or damaged one](../bugs/emptied-replica-counts.md). So after a power cut or a restore that costs a disk, run the `node vouch` that `status` names.
- A node that catches up on the metadata no longer [misses a change whose record a member has lost](../bugs/member-lacks-record.md).
- [Two runs of `db vouch` for different replicas](../bugs/two-vouches-succeed.md) could both succeed.
- etcd's client [failed calls at a secured database replica that was cut off](../bugs/secured-replica-fails-calls.md), where it now tries another.
- After a loss, many replicas with large commands [took long to recover](../bugs/commands-passed-on-again.md).
- Replicas [trimmed behind snapshots that they wrote beneath a mount point](../bugs/replica-begins-store-again.md), if they had once used that as their store.
- [A flush succeeded although batches had failed](../bugs/flush-hides-failures.md): in every client if threads shared a writer, and in Go after a timed-out `Append` or in a replay.
- A flush [confirmed a long replay whose early batches had changed](../bugs/flush-confirms-other-entries.md). At cluster version 3 it gets `TOKEN_REUSED`.
- [One reused token in two billion passed for a retry](../bugs/reused-token-acknowledged.md). At cluster version 3 a digest has 60 bits.
- A named writer's replay [was told that batches in the log had not landed](../bugs/expired-replay-says-not-landed.md).
- A deleted log's leader [could enter the next log of that name](../bugs/pipeline-enters-next-log.md), and fence its leader. That also took only [a new writer, or `log.append`](../bugs/term-enters-next-log.md).
- In Go and Python, [a read that a proxy or an asyncio timeout cut short looked complete](../bugs/clean-end-looks-complete.md).
- A batch of [generation 0 and fence 0](../bugs/generation-zero-is-ignored.md) landed in later generations.
- A Python client [could append to only 4,000 logs](../bugs/python-keeps-idle-streams.md).
- With default settings, two replicas that lost their last writes together could [drop an acknowledged entry unnoticed](../bugs/fast-rule-by-default.md). Under `fast`, so could two of five: that rule now skips the witnesses only once all replicas have synced a batch.
- A Go client whose attempt at a spare connection fails [tries one more node](../bugs/failed-turn-strands-call.md) if a call is waiting.
- HTTP [refuses a read with a body](../bugs/http-ignores-parts.md), and a body that contradicts the URL.
- The leader example [issues no invoice twice after a trim](../bugs/leader-example-restarts-invoices.md).
- The SQLite example [appends only whole pages](../bugs/sqlite-reader-poisons-log.md), [keeps each log's snapshots apart](../bugs/sqlite-fork-deletes-snapshot.md), and [uses no snapshot that its log does not bear out](../bugs/sqlite-answers-beyond-the-tail.md). It [trims nothing once its snapshots' volume is unmounted](../bugs/sqlite-snapshot-under-mount-point.md).
- Under any quota, [a full deduplication table never emptied](../bugs/quota-freezes-table.md), so every new key was refused for good.
- [A standby of an idle log grew](../bugs/idle-standby-grows.md) by its copiers' reports, until its retention trimmed every entry or its quota was used up.
- A reader that went on in a copy [could get `FORKED` although the copy had its entry](../bugs/empty-batch-decides-fork.md).
- Below cluster version 3, a log that was restored after its source had lost its end [shut no leader out at its own loss](../bugs/restored-log-keeps-leader.md).
- A restore with two releases [split the cluster, and advised `accept-loss`](../bugs/mixed-builds-split-restore.md). It now waits for the newer release, and says so, in `status` as `NODE_OUTDATED`.
- A suspended machine that woke after its disk had been started at another address [could split the store and the logs on `etcd`](../bugs/replaced-machine-still-runs.md). Peers that know of the move now refuse it.
- [The replacement of a hung node did not join](../bugs/frozen-machine-keeps-links.md).
- A replaced machine that booted beside a peer which had missed the move [made its replacement count as a lost disk](../bugs/replaced-machine-returns.md).
- A restore [had to be repeated if two of its initial members were older copies](../bugs/older-founders-stop-restore.md) and the third was current.
- A restore without one of five machines [needed `node vouch` if another restarted](../bugs/restart-in-restore-needs-vouch.md) in its first seconds.
- Two copies of one log [were promoted to the same generation](../bugs/promotion-reuses-generation.md), so the leader of one could write to the other. The fix needs cluster version 3. A promoted log's generation is then a number of about 14 digits. It can be copied or restored only to a cluster at version 3, so upgrade the copiers and a standby's cluster before its source's.
- After `accept-loss` on a standby, [a token of its source could land twice](../bugs/lost-standby-lands-token-twice.md).
- A single append over gRPC or HTTP [was told `NO_SUCH_LOG` although it had landed](../bugs/landed-append-told-no-such-log.md) before the deletion. It now gets `UNKNOWN`.
- Once a log had forgotten any writer, [a new name could start at any sequence number](../bugs/new-name-skips-numbers.md). It now gets `OUT_OF_SEQUENCE`, as in any other log.
- Appends without a token [failed with `UNKNOWN` after a promotion](../bugs/standby-poisons-writers.md) or an accepted loss.
- At a copy of a copy, [a writer of the first log was told `NO_SUCH_LOG`](../bugs/copy-of-copy-denies-writer.md) although its entries were there. A writer whose log has been replaced by any copy now gets `EXPIRED`.
- [`db fork` refused the snapshots of a database](../bugs/fork-of-a-copy-refused.md) whose backup or copy had been taken from a standby.
- [A standby imported gaps past its quota](../bugs/gaps-pass-quota.md).
- `log backup` confirmed a backup that had [a part cut short](../bugs/backup-vouches-for-cut-part.md), had [a part of another history](../bugs/backup-takes-another-history.md), or [lost a part while its log was idle](../bugs/idle-follower-vouches-for-lost-part.md).
- [An idle log never told a follower beyond its tail of a fork](../bugs/idle-log-hides-fork.md), so a standby of another history looked up to date.
- A trim [hid a fork that 0.2.0 had made](../bugs/gap-hides-fork.md) from a reader beyond it.
- Below its trim point, a copy [gave a reader of its source `FORKED` in place of `TRIMMED`](../bugs/trimmed-copy-says-forked.md).
- In a directory, a part of a backup, an archived segment or a snapshot [counted as stored although its sync had failed or never run](../bugs/listed-is-not-durable.md).
- A restore from the disks [remembers the garbage in archives that no log uses](../bugs/archives-leave-space.md).
- The balancer [moves copies under heavy appends if the disks are very uneven, and moves striped segments](../bugs/busy-cluster-stays-uneven.md).
- `migrate` [took old segments from five copies to three unasked](../bugs/migrate-drops-copies.md), also by way of `etcd`.
- `inspect` [failed on a copy that had been repaired](../bugs/inspect-fails-on-repaired-copy.md). It now gives that the state `repaired`.
- [One broken download from S3](../bugs/broken-download-ends-copy.md) no longer ends `log restore` or `log backup`.
- [A read that began as its log was deleted could crash the node](../bugs/deleted-log-listed-twice.md).
- A copier could move or delete another copy's cursor, so that the log was trimmed past that copy: on [a bare mount point](../bugs/bare-mount-point-takes-cursor.md), with [one URL on two machines](../bugs/backups-share-a-cursor.md), or after [a standby was replaced](../bugs/old-copier-drops-new-cursor.md).
- A backup could confirm entries that no restore reached, after [two first runs](../bugs/late-copier-cuts-backup.md), [an unmounted volume](../bugs/backup-outlives-its-volume.md) or [an emptied part](../bugs/backup-vouches-for-empty-part.md).
- A restore works from a backup that is [slow or long](../bugs/slow-bucket-stops-restore.md), [still growing](../bugs/restore-races-its-backup.md) or [written during an upgrade](../bugs/backup-during-upgrade.md). A backup can begin in [an empty folder or on a new volume](../bugs/backup-refuses-empty-folder.md).
- `--commit fast` [succeeded and changed nothing](../bugs/old-node-ignores-commit.md) if a node of `110b5a70` answered. It is now refused.
- `db fork` could lower the revision, after [two earlier forks](../bugs/fork-lowers-revision.md) or [a loss in the source](../bugs/fork-after-loss-lowers-revision.md), and [left behind snapshots](../bugs/fork-leaves-snapshots-behind.md) that the new database needed.
- A forked database [listed its source's replicas as members](../bugs/fork-lists-live-members.md), so its clients could write to the source. In a database that 0.2.0 forked, take them off with `etcdctl member remove`.
- `db import` and `db fork` [wrote into another program's log](../bugs/database-enters-foreign-log.md).
- After a loss, a replica waits for [a silent one of its own name](../bugs/replicas-share-a-name.md), and for [an unmounted store whose cursor is lost](../bugs/unmounted-store-gives-up.md).
- A restore, with or without a backup, keeps the list of [copies that were given up](../../docs/restore.md#copies-that-were-given-up). It forgot those of a deleted log, and the only copy could then be deleted without a purge. `log accept-loss` is now refused unless two nodes can record that list.
- A restore keeps a trim that a cursor is holding back, from cluster version 3 on. It goes on after `log confirm`. `trim --cancel` is now recorded on two nodes, and is refused while a log is recovering.
- `migrate` no longer takes older segments from five copies to three after a `swap --replicas 3` that was not confirmed.
- `metadata take-archives` also takes an archive in which a restored log has no segment left. Archiving there was refused afterwards.
- A reader beyond a restore's fork [got `LOST` or `TRIMMED`, and read on](../bugs/gap-hides-fork.md). It now gets `FORKED`.
- A late request [could act after a second restore](../bugs/late-cursor-change.md), once in 8,000 times.
- A restore no longer stalls [with TLS and your own etcd](../bugs/own-etcd-needs-admission.md), or [just after an accepted loss](../bugs/given-up-chain-is-detached.md).
- `take-archives`, `purge-archives` and `accept-loss` [never ended if they needed over 32 s](../bugs/lengthy-change-never-ends.md). The first two now have a `--timeout` of an hour.
- An archive's [garbage outlasts an unmounted volume](../bugs/unmounted-archive-forgets-garbage.md). Its scrub [makes up for a restart](../bugs/archive-scrub-forgets-place.md), and [notices a copy that only one node sees](../bugs/archive-mended-privately.md).
- A segment [is archived though no node has room for its lost copy](../bugs/replacement-blocks-archiving.md).
- A dormant log frees its trimmed entries as soon as it gets a quota of bytes stored. Its tenant could be refused for ten minutes.
- A restore with no backup no longer stalls if the first node to join it is lost at once.
- `log policy` trimmed entries without asking for `--yes` [if the log was stalled](../bugs/stalled-log-skips-warning.md), or [if a node's clock had been ahead](../bugs/wrong-clock-skips-warning.md).
- A voter that had lost its last writes [took the word of one that was empty](../bugs/emptied-partner-counts.md), and the metadata store or the `etcd` protocol lost those writes.
- Repair makes an unreadable segment again from a copy that had been replaced, if its node returns with it.
- `node drain` no longer lets a node stop with the only intact copy of a segment that has five, of which one is absent.
- A cluster that is started from copies of another's disks no longer deletes archived segments while the live cluster cannot object. After all its nodes were down together, [any cluster keeps them](../../docs/production.md#deleting-from-an-archive) until `metadata take-archives --yes`.
- While a swap kept failing, [a damaged copy of the open segment was not repaired](../bugs/failing-swap-stops-rolls.md), and retention and archiving stopped.
- Commands that a replica was passed after a loss [had their time in the local zone](../bugs/passed-commands-have-local-time.md), and not in UTC.
- `--encrypt-to` [wrote in clear if its value was empty, and took only the first of several lines](../bugs/backup-drops-keys.md). Check `recipients` in the `backup.json` of each backup that should be encrypted.
- What `metadata backup` and `certs` have saved [outlasts a power cut](../bugs/saved-file-not-durable.md). `--as-node` [can back a log up and copy it](../bugs/as-node-cannot-copy.md).
- A restore no longer deletes a replaced copy that is the only intact one of its segment.
- A clock that is behind no longer shortens the notice of a deletion from an archive.
- A move to an archive now ends though the segment's nodes are lost, if one of its locations has the segment. `log accept-loss` refuses to give such a segment up.
- Repair reads [an archive that a segment has left](../bugs/earlier-archive-unused.md), while that still has it. `log accept-loss` gave such a segment up, and `purge-archives` could delete its only intact copy.
- A restore no longer takes a second name of an archive for a segment's mirror.
- With your own etcd, a node that slept through a restore [followed the new cluster's metadata](../bugs/old-node-follows-restored-store.md).
- While the spares were short of room, [a damaged copy was not mended](../bugs/cramped-spare-stops-mending.md) from the intact one.
- Followers no longer wait for a late batch at the replica that failed to feed it.
- A restore that a stale disk and an empty one began [went on asking about its own archive](../bugs/own-inputs-called-detached.md) after the last node had answered.
- On a full link, [readers of history give way to appends sooner](../bugs/history-yields-too-slowly.md).
- A restore from older disks and a later backup [took the cursors and the policy from the disks](../bugs/older-disks-outvote-backup.md). Take a new backup of the metadata after the upgrade.
- A swap that waited behind several others [could fail with `UNKNOWN`](../bugs/waiting-swap-ends-unknown.md).
- [A bare gRPC request of over 32 MiB](../bugs/oversized-request-retried.md), or a compressed one, got an error that looked retryable.
- [A swap of a log with `--retain-bytes` and many keys](../bugs/swap-waits-for-checkpoint.md) could outlast the command on slow disks.
- [A burst of small appends passed a quota of bytes stored](../bugs/burst-passes-quota.md) by up to 256 KiB. That now takes a quota of under 2 MiB, and a batch that is sent again or a client of 0.2.0.
- With access control, [a client stayed at a node that was cut off or retired](../bugs/client-stays-at-suspended-node.md). Such a node now says `UNKNOWN` and not `REFUSED`.
- A forgotten writer that went on without `settled` [was told to start again at 0](../bugs/forgotten-writer-told-zero.md).
- A change whose access token expired meanwhile [was reported as `UNAUTHENTICATED`](../bugs/made-change-reported-refused.md), though it may have been made.
- A Python writer [stopped for good](../bugs/python-writer-dies-silently.md) after a spoiled answer, or a malformed file in place of its access token.
- [A storm of TLS connections](../reconnection-storms.md) no longer feeds on refused attempts and spare connections. A handshake may wait 4 s for its turn, where it was refused after 400 ms.
- The Rust client [takes turns in an overload](../bugs/request-waits-unread.md), as the others do.
- On busy machines, [a reader that polls for ranges catches up](../bugs/polling-reader-starves.md), as a follower does. It got 2 MiB/s, and trims that waited for it let the disks fill.
- [Trims give room back when many logs share a quota](../bugs/shared-quota-never-frees.md).
- `take-archives` [was refused beside a mirror that nobody had claimed](../bugs/unclaimed-mirror-is-second-owner.md), and `status` [did not warn before `--metadata-certs` expire](../bugs/etcd-certificate-unwatched.md).
