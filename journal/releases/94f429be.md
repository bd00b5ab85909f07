# Release `94f429be`

This release has only fixes.

## To upgrade from 0.2.1

1. Go through the table below.
2. [Upgrade the nodes](../../docs/guide/operate.md#upgrade-or-restart) one at a time, under load if you like. Any of them can still go back to 0.2.1, whose clients keep working throughout.
3. Run `switchyard upgrade confirm --yes`. It raises the cluster version to 4. From then on 0.2.1 is refused, as a peer, on these disks and for new backups of the metadata.
   It first moves every log on the `fast` commit rule to `witnessed`. Add `--keep-fast LOG` for each log that is to stay on it.

## Breaking changes

| If you | Then |
|---|---|
| Trim, delete or set policies over HTTP or bare gRPC | Send [a revision](../../docs/api.md#changes): `?revision=N` from `GET /v1/revision`, or `attempt.revision` from `GetRevision`. After `STALE`, take a new one only if the error has `not_made` |
| Run `log promote` | It now [stops the source](../../docs/copies.md#switch-over), which needs `admin` there, and `--source-endpoints` for another cluster's standby from before `upgrade confirm`. Add `--source-lost` if the source is gone, is to go on, or is below cluster version 4. Use this release's command, or in Go pass `client.Confirmed` |
| Restore or rehearse | Run `id=$(switchyard metadata restore-id)`, and give `--id $id` to `metadata restore` on every node. A disk that is late for a restore by 0.2.1 takes the ID that its log gives. Only TLS still needs `node admit` |
| Accept a loss under a database | Upgrade or stop its replicas of 0.2.1 first, since they can give writes up unasked. Afterwards run `db status LOG` and [the `db vouch` that it prints](../../docs/replica.md#after-an-accepted-loss), even for a single replica. Once no old replica will return, you may delete the cursors `replica-HASH` and the objects `replicas*` and `started-*` |
| Run a database on a copy of a log | Before you upgrade its replicas, run `db fork LOG --snapshots URL` with its own store, unless it was forked in that log. For your own state machine add `--custom`, or call `replica.Fork`. In the SQLite example, enter `.fork` after the upgrade |
| Move most nodes to new addresses at once, or a log's only replica on fewer than five nodes | Power the old machines off, and [vouch for each node](../../docs/guide/operate.md#new-addresses) that `status` names |
| Pick your own fences | A log that is deleted and made again [keeps its fence](../../docs/api.md#conditions), so go on above the old ones, in the generation that a tail check gives. The fence 2^64 − 1 now stops the log: use a lower one, and run `log reset-fence` |
| Need entries gone by a date | Run `trim` after an outage, since limits on age [no longer count time while all nodes are down](../../docs/guarantees.md#wrong-clocks) |
| Run on Kubernetes | Apply the new manifest together with the new image. Go back only with `kubectl rollout undo` |
| Have a protocol of your own | Add [the method `Committed`](../../docs/loglets.md#1-implement-it), unless it is a `Lister` |
| Have `#` or `?` in a `file://` URL | It is refused, since it cut the path short. Leave out that character and all after it |

## Fixed

- [Clocks that are wrong on most nodes](../bugs/wrong-clocks-trim-log.md) no longer trim or archive anything early. The systemd unit follows `time-sync.target`.
- [`log accept-loss` keeps what the remaining disks prove committed](../bugs/loss-drops-striped-segment.md) on `striped` and `etcd` too. On `etcd` it no longer outlasts its `--timeout`.
- After a promotion, [the source went on acknowledging the same positions](../bugs/promotion-leaves-source-writable.md). The new `log stop` stops a log by hand.
- On five nodes or more, [a commit could rest on three nodes](../bugs/replicas-witness-each-other.md), so that two older disks and an absent node lost an entry after a power cut. Each upgraded replica now waits for a third witness while one answers. If only three nodes are near each other, appends now wait for a far one.
- A restore [took a disk for intact that had been replaced and then put back](../bugs/former-disk-passes-for-intact.md), and with another node absent could lose the last segment. It still can if a node has missed the replacement.
- A log that 0.2.0 had made [kept the `fast` commit rule, which nobody chose](../bugs/upgraded-log-keeps-fast.md). `status --all` now names every log on that rule.
- A reader beyond a fork that 0.2.0 had made [could get `LOST` or `TRIMMED`, and read on](../bugs/gap-hides-fork.md). A log that cannot tell now answers `FORKED`.
- A busy log on `etcd` [crawled for half a minute after a member joined](../bugs/etcd-throttled-after-new-member.md), as in a first swap to that protocol.
- Heavy followers [stayed seconds behind while the sequencer was cut from the nodes without a copy](../bugs/stripe-server-cut-from-sequencer.md).
- The Go client [kept goroutines for every log that it had appended to](../bugs/idle-logs-keep-writers.md).
- A cluster [could not restart if its directories' names had brackets](../bugs/path-taken-for-pattern.md).
- On Kubernetes, [an updated secret kept etcd members from starting](../bugs/secret-update-empties-certs.md), and [a StatefulSet that had shrunk could not grow again](../bugs/retired-pod-never-returns.md).
- [A rollout that was paced by `/readyz` stalled logs](../bugs/rollout-outruns-name-caches.md) where names are cached. A node that starts is now ready only once every live node is linked to it.
- Clients that [spelled an endpoint differently from its node](../bugs/endpoints-spelled-differently.md) took no stripes, and missed the sequencer's node.
- A token's file that was saved on Windows [looked like an outage](../bugs/token-file-from-windows.md).
- Machines that were started elsewhere on copies of their disks, while the originals still ran, [could fork a log or the metadata store](../bugs/replaced-machine-still-runs.md). A node that moves no longer speaks for its old machine.
- `access create` no longer leaves a spare token when its request is repeated.
- Behind a proxy that repeats a stream, [an append could land twice](../bugs/proxy-repeats-an-append.md). The fix needs the new client, and holds for the writers that are made after `upgrade confirm`.
- Behind a proxy that retries, [a trim that had been cancelled or refused could be made](../bugs/proxy-repeats-a-change.md), and likewise other changes. Until every node is upgraded, a change that meets another caller's change to the same thing may fail with `UNKNOWN`.
