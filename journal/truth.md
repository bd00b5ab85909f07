# One survey

- **Question.** Why did `status` say healthy while logs did not serve, and why did it disagree with `/healthz` and the alerts?
- **Answer.** Each had its own list of what to look at. Now all show one survey, in which every node testifies and idle logs are probed.
- **Status.** It stands.
- **Commits.** `9521cb2`. The root cause is `738281e`.

## The problem

`status` gathered problems from all nodes. `/healthz` and `switchyard_stuck` used a second list, of what one node saw stuck, which left out nodes that were down, the
metadata store and redundancy. Neither list knew of a backlog, a link that was broken between two other nodes, a log with one copy, a crowded zone, or an expiry.

| Option for `/healthz` | |
|---|---|
| Keep it local, and add the missing checks to both lists | They would drift apart again, and one node cannot see a link between two others |
| Survey in the background, and serve the last | An idle cluster pays for ever, and the answer is as old as the period |
| **Survey when asked** | Always the same answer as `status`. Callers share one, and one begins at most every 100 ms, since the probe needs no credentials |

The price is that a scrape of one node asks every node, so scrapes cost the square of the cluster's size. Checks of the store and of each loglet are remembered for a second, which
bounds what they cost however many nodes are scraped. None of this was timed. And one node that is down now fails `/healthz` everywhere; `/readyz` and `/livez` are for routing and restarts.

## What is new in it

- **A log that does not serve.** Its sequencer has stopped, has not started or commits nothing, or some gateway gets nothing from it, for a second. An idle log shows none of these, so its
  sequencer asks the loglet as it would for a tail check.
- **A log that cannot keep up.** A large backlog is no sign, since a burst has one, and most of a real overload waits in the clients, unseen. The sign is a queue that never
  drains, as in CoDel: at every look for three seconds, some gateway held an append that was over 250 ms old, or more than 4 MiB of them.
  The first version had only the age, and passed its scenario test. On real processes, with 150,000 appends/s offered to `etcd` and 70,000 taken, it still said healthy: the stream was pushed back at 12 MiB, which
  was only 180 ms of waiting. A client that sends as fast as it can looks the same from the nodes, and gets the same verdict.
- **One copy** is a problem, not a warning, because `status --wait` promises that any one machine can be lost. So there had to be a way out: once a log is swapped
  to three replicas, the repairer now gives its old single copies two more.
- **Warnings** are what no waiting cures and what stops nothing yet: an expiry, or a cluster in only two zones. A principal whose token already has a successor gets none.

Problems stayed plain lines of text. A type with a kind and a remedy was considered, for metrics by kind, but the only distinction that an alert needed was whether a log is stopped.

## A cluster that was healthy too early

A test cut three of seven nodes off as soon as a new cluster was healthy, and in 1 run of 50 they never served. Their witnesses were still those from before the last nodes had joined, and only one of those was in reach.
A node takes up new witnesses at its next tick, a quarter of a second later at most. A survey now waits for that, and calls it a problem if it takes more than a second.

## The alerts

The rules had never been evaluated. `tools/alerts` gives Prometheus's rule engine two scrapes of a real cluster, and stretches the time between them, so a rule that waits for 30 minutes is tested in a second.
`promtool test rules` was the other option, but its series are written by hand, and would have agreed with the rules whatever the nodes report. Each rule is raised by a real fault, except that the metadata store's quota is made up. Two things were wrong:

- With every node down or unable to start, no node reported a problem, and the only alert was a warning after five minutes. `SwitchyardClusterDown` is new.
- `SwitchyardAppendsFailing` stayed silent while every append without a token failed, since those fail before they reach the gateway, and were not counted.

## One cause

With three of five nodes down, `status` took 8 s and printed 17 problems, most of them with advice that could not work. After the survivors had restarted, it waited 30 s for a node to check its access token.

| Option | Why not, or why |
|---|---|
| Sort the problems, and print the first | A dead disk on one node would be hidden for as long as another node was down |
| Have each source work out whether a dead node explains it | There are twenty sources, and the next would forget |
| **Each finding has one of three depths, and one function folds the shallower under the deeper** | Chosen. It is coarse: while any node is down, a log that is stuck for another reason is listed as a consequence |

A node that has never reached the store cannot tell a good token from a bad one, so it gives every caller one fixed line. Filling its keyring from its own member's disk was
rejected, since an older disk would bring revoked tokens back.

A dead node is a warning once it has been away for `--repair-after`, and has no copy and no membership. Two checks required an unhealthy status for as long as a node was away. They now also accept that warning,
and the simulator's does so only if its own record has no segment on the node.
