# First use

- **Question.** Where does a newcomer stumble, with only a fresh clone and the documents?
- **Answer.** In a dozen places, none of which lost an entry.
- **Status.** Each stumble in the tables was fixed.
- **Commits.** The clone was of `daaf6e8`. The separate machines ran `463148d` and `fe02cb3`.

Someone who had written none of it took a fresh clone (daaf6e8) and the documents, and read code only after a stumble.

## On one machine

Every command was driven as a script would drive it, with good and bad input: `dev` and the `command` in its `cluster.json`, the log's
commands, a killed metadata leader retired under a checked load, `archive`, `bench`, `db` with `etcdctl`, and the probes. So were the
commands of the security page and the config database's first example, which no test runs. After the fixes, `make demo` and 30 s of
`verify --seed 7` found no violation; the machine was overloaded, so their timings mean nothing.

| Stumble | Now |
|---|---|
| `dev` would not resume a folder once a node had retired, as the tutorial has one do | It leaves that node out |
| `cluster.json` outlived its cluster, so a script that waits for it went on too soon | It goes when `dev` stops |
| After a mistyped archive URL, the corrected command waited out the old one's backoff of up to 30 s, and `status` kept the old error | A new destination is tried at once |
| With a wrong `--ca`, or an access token and no `--ca`, a command retried until `--timeout` | It fails once every endpoint's certificate has been refused. A client that has ever trusted a node still retries, so a bad renewal costs it only time |
| The JSON API refused a name that is in the node's own certificate | It takes those names |
| After a restore, a running `db` kept following the old store's revisions, and so accepted access tokens that nobody could revoke | It starts over when the cluster's identity changes |
| `switchyard --json tail LOG` took the log's name for the command | It works |
| The secured database's example made neither its log nor `app.token`; the README named no version of Go; `read --to` did not say that it stops at the tail | Written down |

All but the last row have a test. All of those but `cluster.json` and `--json` were seen to fail without the fix; those two failed by hand.

## On separate machines

Five nodes and a client, each on a virtual machine of two cores, with TLS and access tokens, followed the production page and the runbooks.
`install.sh` ran on each machine itself, with stand-ins for `ssh` and `systemctl` that started the unit's `ExecStart` as its user.
The cluster began on 463148d. One `bench` of 10,000 appends of 256 bytes a second, with 8 writers and 2 readers, ran for 83 s through all of this:

| Step | The chain's pause | Until done |
|---|---|---|
| To `striped` and back, before the upgrade and again with both builds running | 18 to 27 ms | |
| A rolling upgrade of all five to fe02cb3 | 12 to 20 ms | |
| A founder's disk replaced | 16 ms | healthy in 3.1 s |
| A live founder retired | 13 ms | 2.6 s |
| Another, then both sequencer and metadata leader, killed and retired | 323 ms | 8.0 s |

All 828,038 entries checked out, and none went unacknowledged. Latencies were 15 ms at the median, 45 ms at p99 and 353 ms at worst, over tunnels
that share the machines' cores. Under a second `bench`, one node was rolled back to 463148d: a longest pause of 29 ms, and no violation.

| Stumble | Now |
|---|---|
| In the upgrade's loop, `status --wait` said healthy 0.1 s after a restart, and still gave that node's old version: it had not finished joining. The loop could have stopped the next member too soon | The loop waits for `/readyz` first. `status` is unchanged |
| The first estimate of a retirement was "26h11m25s to go", less than three seconds before the end | There is none until about a tenth has moved, or a gigabyte and a minute has passed |
| Each founder logs an `ERROR` about etcd's storage version at its first start | The production page says so |

## Seen and left

- When a dead member of the metadata store has retired, `status` is unhealthy until its successor votes. The runbook now waits for that.
- A wrong `--ca` still takes `--timeout` if one of the endpoints is down. The Python client was not changed.

## Not tried

Real systemd, ssh, Docker or Kubernetes. An upgrade across a change of format: these two builds were twenty minutes apart. On separate
machines: the `etcd` protocol, a restore, a lost majority, and a new authority. A real S3 bucket, the Python client, the dashboard in a browser, and `make test`.

## Before the first release

Someone else who had written none of it took a fresh clone of `5353086`, and of later commits as the fixes landed. The README, the demo, the tutorial, the Python page and the config database's first example were followed as written.

| Stumble | Now |
|---|---|
| With no cluster running, every command said that its last failure was `context canceled` | It says that the connection was refused |
| The README's example was a fragment, and it and the Python one failed when run a second time | Both run twice, and the first is a whole program |
| The tutorial failed in a directory where `dev` had already made a log `orders` | It says to remove that cluster |
| Nothing said how to use the client from another module, while no version is published | The examples' page does |
| A retirement that was going well printed `stuck` three times | It prints `waiting` |
| After a failover of 21 ms the dashboard's track said `paused 1.3 ms`, which was the handover that followed | It shows the longer pause |
