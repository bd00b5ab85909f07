# Calls leave a replica that cannot serve them

- **Question.** What should a replica of the config database do with calls while it is cut off from the log?
- **Answer.** Refuse them, in the words on which etcd's client tries its next endpoint.
- **Status.** It stands.
- **Commits.** `ae9c1df`, `fb361ac`, `eba064f`, `f069d55`.

## The problem

A replica that was cut off ended its watches, and let every other call wait. kube-apiserver takes its endpoints in turn and asks for a leader only on watches, so a third
of its calls would wait for as long as the cut lasted. That came from reading; etcd's `TestKVPutWithRequireLeader` then hung on a put that was under way when the cut began.

## The options

- **Time out after 7 s, as etcd does.** In `make kubernetes` that costs etcd about half of all requests for the length of the cut.
- **gRPC's health checks** steer only the clients that turn them on.
- **Refuse with `Unavailable`.** etcd's client then retries a read, but a write only if the message is one of two that it takes to mean "never sent". "There is no connection available" is one, and it is true
  of a call that was never proposed. This is what was built. It rests on a string in another project, so a test with that client pins it.

The client tries a hundred times, 25 ms apart. If all replicas refused at once, an outage of the log would fail calls after 2.5 s that used to wait it out. So a refusal is held for 100 ms.

The first version also failed writes that were under way as soon as the replica counted as cut off. On a starved machine, tests with a timeout of one second then lost writes to stalls. Such a write has an unknown outcome,
which is the worst answer, so it now gets etcd's 7 s.

## What it gave

One run of `make kubernetes` on a machine with a load average of about 50, before that last change. The load is 400 requests a second, and none is repeated.

| Fault | Failed on Switchyard | Failed on etcd | The most that a watch lagged |
|---|---|---|---|
| Protocol swapped; leader moved | 0 | 1 | 24 ms; 6 ms |
| Sequencer killed; leader killed | 0 | 337 | 5 ms; 11 ms |
| Each server cut off for 15 s | 517, 429, 186 | 4,056, 3,844, 4,056 | 3.2 s; 14.2 s |

Two later runs, on a busier machine, again had no failure at the swap or the kill, where etcd had 159 and 161 at the kill. A cut cost 311 to 758 requests against 3,815 to 4,210, and a watch lagged by at most 4.4 s against 7.0.
The check can fail: with `--log-timeout 1h` a cut cost 3,691 to 4,346 requests, and the watches went stale for all 15 s of one.

## What etcd's own tests found

They take quorums away by stopping members, which would mean nothing to replicas. So in their harness a member reaches the log only while it reaches a majority of the members. They found that the quota ignored the size of
the request, that every replica called itself the leader, and that a watch got only a megabyte to a response. `Defragment`, a setting for the largest request, and three metrics were missing.
None found a wrong answer. 263 pass, and [the documents list the rest](../tools/etcd/clienttests/README.md#etcds-own-tests).
