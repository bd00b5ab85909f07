# Release `110b5a70`

This release has only fixes, and several are of bugs that lost acknowledged entries or gave wrong answers. The journal lists [every change of behaviour](../runs/release-110b5a70.md).

## To upgrade from 0.1.0

1. With TLS, issue the nodes' certificates again first. They now need the DNS name `switchyard-node`, which `switchyard certs` adds, and a node without it refuses to start.
2. [Upgrade the nodes](../../docs/guide/operate.md#upgrade-or-restart) in turn, and finish: **there is no way back**. A node of 0.1.0 cannot read a deduplication checkpoint that has fingerprints, and so may be unable to take a log over.
   Archiving and `log accept-loss` wait for the last node, and so do the new promises. For archiving, `status` says so in a warning. Stop any machine that stays on 0.1.0.
3. Swap each log once, so that its chain records its fence. Then upgrade the database replicas, all of them and the command line before you next skip an entry or accept a loss. The config database's snapshots go from format 2 or 3 to 4, which 0.1.0 cannot read.
4. Then upgrade the clients, those with named writers before you next accept a loss: one of 0.1.0 can then land a token twice. Turn gzip off in gRPC clients, and have proxies speak HTTP/1.1 to a node (in nginx, `proxy_http_version 1.1`).

Manifests, chains, the record of a restore, `node.json` and the calls between nodes gain optional fields. Metadata values gain a checksum, in a form that 0.1.0 reads. After the last node's upgrade the older ones are written again, and `status --wait` waits for that.

## Breaking changes

- A writer or key that the log has forgotten gets `EXPIRED`, and may then [need an epoch](../../docs/deduplication.md). A name that begins with `random/` always needs one.
- A change, a swap or an append whose earlier attempt had no answer may fail with `UNKNOWN`. Scripts that retry changes should send [a revision](../../docs/api.md#changes). In Go, `ErrUnknown` no longer matches its cause.
- Over HTTP, a parameter or body that a call does not take is `INVALID`. So is, in every call, a name that no log can have.
- A cluster that loses power and comes back short of machines [may wait for `node vouch`](../../docs/guarantees.md#what-still-needs-an-operator). A node does not start on an edited `node.json`.
- Copying the keys of your own etcd to another needs `metadata restore`. A retired node's certificate is refused, so its machine needs a new name.
- Where intact entries lie inside a lost range, `accept-loss --yes` needs the `--keep` that its dry run gives.
- After an accepted loss, positions and the config database's revisions may pass 2^53. Keep them as 64-bit integers. Use the key that the Lock service's `Lock` returns.
- A loglet's read that ends beyond the tail must return what there is. `examples/raftloglet` needs `raftd -bootstrap` before its first start.
