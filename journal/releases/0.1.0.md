# Release 0.1.0 (`66ff66f`, 2027-01-05)

The first release. It does not read what earlier builds wrote: start a new cluster.
A writer's *birth* is now its *epoch*: `client.Born` is `client.WithEpoch`, `Birth` is `Epoch` in packages `client` and `api`, and `append --birth` is `--epoch`.
`node --founders` is `--initial-members`, and `api.StepBytes` is `api.CoalesceBytes`.

- **The log:** atomic batches, idempotent appends, expected tails and fences, tail checks, following, trimming and cursors.
- **Protocols:** `quorum`, `striped` and `etcd`, swapped while a log takes writes; archives in S3 or a directory; a public contract and conformance suite for a protocol of your own.
- **Running it:** failover, repair, scrubbing, zones, joining and retiring nodes, retention, and backup and restore of the metadata.
- **Security:** TLS, mutual between nodes; access tokens with grants by log; a share of each node's calls for every principal.
- **Watching it:** a dashboard, metrics, alerts and probes.
- **Clients:** Go and Python, which keep a spare connection and are told when to move to it; HTTP; the command line.
- **On top:** a library for replicated databases, and a config database that speaks etcd's API.
- **Checks:** models, a simulator, `switchyard verify` and `switchyard bench`.

[The guarantees](../../docs/guarantees.md) say what is outside each promise, [performance](../../docs/performance.md) which targets are missed, and [deploy/](../../deploy/README.md) which deployments have not been run.
