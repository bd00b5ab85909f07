# Release 0.2.0 (`a9582569`, 2027-01-08)

## To upgrade from `110b5a70`

First check your settings:

- Config files are now read as typed, so `010` no longer means `8`, nor `no` `false`. If a `name`, `dir` or `log` was misread, write it as the node has been using it. A list for a single value, a leading `~`, an integer with a leading zero, `null` and a second document are refused.
- A size with a comma or of less than one byte, and a negative duration, are refused. So is a zero that `node` or `db` took for the default, as in `--scrub-every 0`: leave that setting out.
- With `--metadata`, check [what Switchyard needs of your etcd](../../docs/production.md#your-own-etcd). A node does not start if its limits are lower, and `status --wait` fails while it is over 80% full.
- If a database keeps its snapshots in a bucket, let the replicas [list and abort multipart uploads](../../docs/production.md#buckets). Otherwise they warn at each snapshot.

Then:

1. Finish any restore that is under way, since the two builds record an unfinished one differently. Or restore again with this release, after which no node can go back.
2. [Upgrade the nodes](../../docs/guide/operate.md#upgrade-or-restart) one at a time, under load if you like. Any of them can still go back to `110b5a70`, whose clients keep working throughout.
3. Run `switchyard upgrade confirm --yes`. It raises the cluster version to 2, which every new format and most new features wait for. From then on older builds are refused, as peers, on these disks and for new backups. New and restored clusters start at version 2.
4. Run `switchyard swap LOG --commit fast` for each log that should get the new [commit rule](../../docs/guarantees.md#the-commit-rules).
5. Upgrade a config database's replicas one at a time, having first stopped any of 0.1.0. Each can go back until you run `switchyard db upgrade LOG --yes`. Afterwards snapshots have format 5, and an older replica stops.
   A database that is made on a cluster at version 2 needs no `db upgrade`, and its replicas and `db import` must be of this release.

## To upgrade from 0.1.0 directly

Nodes of 0.1.0 cannot serve beside this release, and its clients cannot use them. Either roll through `110b5a70`, or follow [that release's steps](110b5a70.md#to-upgrade-from-010) but stop every node before you start any with this one. Then confirm, as above.

## Breaking changes

- An `Entry` has one more field, its segment's ID. Python code that unpacks all six fields must use their names instead.
- Some sentences of `status` have changed, and after three logs the findings of one code are grouped, also in `problems`. Have scripts match the `code` in `findings`.
- `log create` is refused once a cluster has 16,000 logs. A cluster that has more keeps them.
- Retiring a dead node first reads back every segment that it held, and so takes about twice as long. During an upgrade it waits until a holder of each runs this release.
- A Go type that implements `api.LogClient` needs the methods `Import` and `Promote`.
- Accepting the loss of a log's end [begins a new generation of its fence](../bugs/lost-end-admits-old-leader.md). A leader must then take the generation from a tail check, as after `reset-fence`.
- `log accept-loss` [deletes no copy](../bugs/loss-deletes-returning-copies.md), and shuts the old leaders out, once every node is upgraded. To free the space, run `switchyard given-up purge`.
- The embedded etcds and the Python client's gRPC ignore `HTTPS_PROXY` and its kin, as all other connections to a node already did. To send a client's calls through a proxy, give it a reverse proxy's address as an endpoint.
- A restore waits if its disks, its backup or its archives show [more than one history](../../docs/restore.md#choose-a-history), as when a machine missed the last restore. Run it again with `--from ID` or `--ignore ID`. `log confirm` no longer answers that question.
- An older copy of a disk [no longer joins](../bugs/live-disk-joins-rehearsal.md) a restore whose logs have gone on. Start that node on an empty directory.
- `log accept-loss` is refused while a restored log waits for an archive. Restore again with `--without-archive URL`.
- A directory on which an earlier release ran `metadata restore`, and which has not started since, must be restored again by this one.
- In the Kubernetes manifest each pod mounts only its own key, at `/etc/switchyard/certs`. After renewing the certificates, restart the pods with `kubectl rollout restart`.
- Trimmed, deleted and moved segments now stay in an archive for a day. Allow for that space, shorten the nodes' `--archive-delete-after`, or run `switchyard metadata purge-archives --yes` where a script needs them gone at once.
- Archiving to a `file://` URL without a mirror asks first, by `archive` and by `log policy`, since it leaves one copy where there were three. Add `--yes` (in Go, `client.Confirmed`) or a mirror.
- `log policy --archive-after` is refused for a log that has no `--archive-to`. It used to be ignored.
- A cluster with TLS that this release restores takes only its initial members. Add `switchyard node admit NAME...` to your restore for the other nodes, and run it for each node that joins later.
- `access confirm --all` is gone, because a restore may have lost every record of a revocation. Give the IDs of the tokens that you still want.
- After a skip or an accepted loss, a database's replicas [wait for `switchyard db rejudge`](../../docs/replica.md#commands-behind-a-skip-or-a-loss) if commands behind those entries could get another verdict. Add that step to your procedure (in Go, `replica.Asked` and `Accept`). Give your own state machine a `Condition` method, or all its commands count.
- A config database that was empty before the entries left out [waits for `switchyard db bump-revision`](../../docs/configdb.md#after-a-skip-or-a-loss).
- `db skip --force` is gone, because it undid acknowledged writes. Undo a harmful write with another write. To skip a command that [may have been acknowledged by a replica that is down](../bugs/skip-of-a-dead-replicas-write.md), or that hangs its replica, add `--accept-loss`. `replica.Skip` needs the snapshot stores, as further arguments, to skip an applied entry of a trimmed log.
- After a restore, replicas that find snapshots of an unknown cluster, such as a rehearsal's, [wait for `switchyard db snapshots`](../../docs/replica.md#snapshots-of-an-unknown-cluster). Add that step to your procedure.
- Database replicas that are tied answer nothing, with `replica.ErrTied`, until another replica breaks the tie. Run three or more.

## Added

- The `fast` [commit rule](../../docs/guarantees.md#the-commit-rules), under which an append waits for one fsync and not three. New logs have it.
- A [rebuilt data path](../../docs/architecture.md) for tens of thousands of clients, which [pushes committed entries to followers](../../docs/architecture.md#readers). Until the cluster version is 2, the new Go client reads by one stream.
- [Backups, forks and standbys of a log](../../docs/copies.md): `log backup`, `log restore`, `log copy`, `log promote` and `db fork`.
- A [Rust client](../../clients/rust/README.md), with [replicated SQLite](../../examples/sqlite/README.md) as its example.
- A [balancer](../../docs/production.md#balance) for sequencers and sealed copies, on by default. [Pin](../../docs/guide/operate.md#pin-a-log-to-some-nodes) a log that must stay where you put it.
- `node drain` and `node undrain`, to [take a machine down](../../docs/guide/operate.md#take-a-machine-down-for-a-while) without moving its data.
- [Quotas](../../docs/production.md#quotas) of bytes a second and bytes stored, for a log or a prefix.
- [Dormancy](../../docs/architecture.md#idle-logs), so that an idle log costs almost nothing.
- Findings in `status` have a code, a subject and one action, and each code has [a runbook](../../docs/runbooks.md#what-status-says).
- `status` and `log list` [list logs by the page](../../docs/monitoring.md#status). `status` shows at most 30 without `--all` or `--json`.
- `swap --replicas` changes the number of copies of older segments too. Lowering it there needs `--yes`.
- Repair and retirement use every node, [paced by the appends](../../docs/sizing.md#disk-space-and-the-time-to-repair). The scrub keeps to its period, and exports `switchyard_scrub_oldest_check_seconds`.
- [Taking the lead](../../docs/api.md#conditions) in one call: `Log.Lead` in Go, and `log.lead` in Rust and Python.
- The error [`FORKED`](../../docs/api.md#going-on-after-a-restore), for a reader whose entries a restore has left out. It needs this release in both the client and the nodes.
- [`switchyard given-up`](../../docs/restore.md#copies-that-were-given-up), which lists, saves and purges the copies that an accepted loss has set aside.
- Archive format 5, in which each batch names its placement. It is written once the upgrade is confirmed, under names such as `ID.v5.000000`, with small objects under `timelines/`. Format 4 is still read and repaired.
- `Log.Outline` and `GET /v1/logs/LOG/chain?newest=N`, which describe a log without its whole chain.
- [Named fields](../../docs/api.md#errors) for the four meanings of an `Error`'s `value` of 1.
- 64-bit IDs as strings in JSON, such as `log_id_str`. Requests take either form.
- `append --format json`, which takes what `read --json` prints.
- [`make conformance`](../../test/conformance/README.md), which checks a client in any language, and [`make large-log`](../../test/README.md#a-log-of-2-tb), which holds 2 TB on one machine.

## Fixed

[The journal](../README.md#the-bugs) has a page for each bug, and the open ones are the [known issues](../../docs/known-issues.md). A fix holds once every node, or every replica of a database, is upgraded.

- Restores, archives and `accept-loss` could lose data or mix two histories, as when [a cluster on copied disks deleted the live archive](../bugs/clone-deletes-archive.md). They now set data aside, and ask.
- [A loss](../bugs/loss-turns-transactions.md) or [a skip](../bugs/skip-rejudges-locks.md) could change the outcome of a database's transactions, and [a damaged snapshot](../bugs/damaged-snapshot-counts.md) could replace a good one.
- [A token that was used again in another generation of the fence](../bugs/digest-omits-generation.md) passed for a retry, so the fence was not raised.
- [A machine that had been replaced](../bugs/replaced-machine-returns.md) could take its name back.
- A cluster with a thousand logs [collapsed in a storm of handovers](../bugs/handover-storm.md) after a fault, a restart or a scrape of `/metrics`.
- [An overload](../bugs/overload-collapse.md) caused handovers, and [its backlog](../bugs/backlog-drains-slowly.md) stayed for minutes.
- [Slow name lookups](../bugs/silent-name-server.md), [`HTTPS_PROXY`](../bugs/proxy-variable-stops-metadata.md), [HAProxy](../bugs/proxy-that-hangs-up.md) and [slow buckets](../bugs/slow-archive-called-damaged.md) stopped nodes or clients.
- In archive format 4, a lost batch header [no longer takes intact batches with it](../bugs/batch-within-an-entry.md) once the segment has been scrubbed. The scrub adds an object, `ID.digests`.
- A log [leaves a sequencer whose link is lossy](../bugs/lossy-link-keeps-log.md) sooner, that node's clients leave too, and `status` [names a slow node](../bugs/slow-gateway-blames-log.md) where it blamed the log.
- `node retire --wait` [waits for a dead node's segments to be read back](../bugs/retirement-called-stuck.md), a node [mends a damaged `segments/owner`](../bugs/damaged-owner-stops-node.md), and a swap to `etcd` [cannot raise the replicas past the nodes](../bugs/etcd-swap-takes-five-replicas.md).
