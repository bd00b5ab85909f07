# The fixes after 0.2.1

[The changelog](../../CHANGELOG.md) has what users gain, and what they must do.

- [Clocks that are wrong on most nodes](../bugs/wrong-clocks-trim-log.md) no longer trim or archive anything early. The systemd unit follows `time-sync.target`.
- [`log accept-loss` keeps what the remaining disks prove committed](../bugs/loss-drops-striped-segment.md) on `striped` and `etcd` too. On `etcd` it no longer outlasts its `--timeout`.
- After a promotion, [the source went on acknowledging the same positions](../bugs/promotion-leaves-source-writable.md). The new `log stop` stops a log by hand.
- On five nodes or more, [a commit could rest on three nodes](../bugs/replicas-witness-each-other.md), so that two older disks and an absent node lost an entry after a power cut. Each upgraded replica now waits for a third witness while one answers. If only three nodes are near each other, appends now wait for a far one.
- A restore [took a disk for intact that had been replaced and then put back](../bugs/former-disk-passes-for-intact.md), and with another node absent could lose the last segment. From the confirmed upgrade on, a node with a new disk takes no copies until a majority has recorded it.
- A log that 0.2.0 had made [kept the `fast` commit rule, which nobody chose](../bugs/upgraded-log-keeps-fast.md). That rule is gone.
- A reader beyond a fork that 0.2.0 had made [could get `LOST` or `TRIMMED`, and read on](../bugs/gap-hides-fork.md). A log that cannot tell now answers `FORKED`.
- A busy log on `etcd` [crawled for half a minute after a member joined](../bugs/etcd-throttled-after-new-member.md), as in a first swap to that protocol.
- A new member of the metadata store or of the `etcd` protocol [often waited seven seconds for its vote](../runs/slow-settling.md).
- Heavy followers [stayed seconds behind while the sequencer was cut from the nodes without a copy](../bugs/stripe-server-cut-from-sequencer.md).
- The Python and Rust clients [leave a node that is lost just after another](../early-spares.md) as soon as the Go client does.
- The Go client [kept goroutines for every log that it had appended to](../bugs/idle-logs-keep-writers.md).
- A cluster [could not restart if its directories' names had brackets](../bugs/path-taken-for-pattern.md).
- On Kubernetes, [an updated secret kept etcd members from starting](../bugs/secret-update-empties-certs.md), and [a StatefulSet that had shrunk could not grow again](../bugs/retired-pod-never-returns.md).
  Apply the new manifest together with the new image: it gives no `--name`, which 0.2.1 needs, so go back with `kubectl rollout undo`.
- [A rollout that was paced by `/readyz` stalled logs](../bugs/rollout-outruns-name-caches.md) where names are cached. A node that starts is now ready only once every live node is linked to it.
- Clients that [spelled an endpoint differently from its node](../bugs/endpoints-spelled-differently.md) took no stripes, and missed the sequencer's node.
- A token's file that was saved on Windows [looked like an outage](../bugs/token-file-from-windows.md).
- Machines that were started elsewhere on copies of their disks, while the originals still ran, [could fork a log or the metadata store](../bugs/replaced-machine-still-runs.md). A node that moves no longer speaks for its old machine.
- `access create` no longer leaves a spare token when its request is repeated.
- Behind a proxy that repeats a stream, [an append could land twice](../bugs/proxy-repeats-an-append.md). The fix needs the new client, and holds for the writers that are made after `upgrade confirm`.
- Behind a proxy that retries, [a trim that had been cancelled or refused could be made](../bugs/proxy-repeats-a-change.md), and likewise other changes. Until every node is upgraded, a change that meets another caller's change to the same thing may fail with `UNKNOWN`.
- A restore [could undo an accepted loss just before a missing segment](../bugs/rebuild-undoes-entryless-cut.md), and the log then waited.
