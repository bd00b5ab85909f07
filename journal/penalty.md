# One penalty, and no handover without a cause

**Question:** what does the controller remember against a node, and why did it replace nodes that were well?
**Answer:** one backoff that grows with each fault and decays. The needless handovers came from the late end of an old connection, and from one late ping.
**Commits:** "controller: one decaying penalty for each node"; "mesh: a connection from before a cut ends as the peer comes back".

## The penalty

The controller kept a probation and a count of offences for each node, a list of dropouts and a choke for each log, a second count for each log's moves, and two more times for itself.
Each had its own way of forgetting.

| Option | |
|---|---|
| Add a point for each fault and let the sum decay, as BGP damps routes | The time until a node is tried again grows only with the logarithm of the sum, and settles. A bad replica would cost a handover at that pace for ever |
| Pass the penalty on with the log, so that no log needs its own | A node would be avoided for minutes because of a load that had passed through it |
| **A backoff that quadruples, and whose memory halves every five minutes** | It keeps the lengths that were [measured](slow-machines.md): 8, 32, 128 and 512 s |

A dropout, a slow sequencer and a bad disk all earn the same backoff, and a return earns only its first 2 s. The list of dropouts is gone: a sequencer that finds three nodes
penalised for dropping out blames itself, and pardons them as it gives a log away. That uses up the evidence, which is what now makes logs leave one at a time. The choke belongs to the
node, since the link does. A log that moves has a penalty of the same type, because a load that is too much for every machine is the log's fault.
The simulator's scenario tests of slow machines, bad disks and zones passed unchanged.

Two things remain that look like penalties. A log remembers which nodes have failed to take over its open segment, so that it asks the next. The etcd client puts a member that
did not answer at the end of its list. Neither decides where data goes.

## Takeovers after a cut

On [separate machines](runs/promises-on-separate-machines.md), three takeovers came about 4 s after a cut had healed. Both sides of a cut close their connections after 1.5 s, but the kernel keeps
retransmitting what was left in them, ever more rarely. So an old connection delivered its last frames and its end seconds after the new one was working. The end of a connection is how a killed process looks.

Five nodes in network namespaces were joined by a bridge, and one was cut off for 4 s, six times.

| | Peers that were well and were reported as lost |
|---|---|
| Before | 48, which is every pair in every cut, about 3.3 s after it healed |
| With an epoch in each hello, which ends older connections | 0 |

No takeover followed there, since with no delay on the links the peer was heard again before the standby had checked its successor. The kernel had no way to add a delay, so the takeover itself was not reproduced.
Closing with a reset was the other option. The old connection would then linger until a keepalive failed, which only moves the false report to 15 s later on a node that had not given up itself.

## A replica that was dropped in a calm minute

The chain said that it "was lost": it had missed its pings for 100 ms, on a virtual machine with uneven processors. That timeout is right for a sequencer, for which appends wait. Nothing waits for one replica,
so one that has only gone silent now gets the 500 ms that one which lags always had. A killed replica loses its connections, and is still replaced at once. The price is half a second more with two copies after a freeze.

The append of 956 ms in the same run was not caused by that: it came 7 s earlier, in the two seconds after a roll. In those seconds the two small logs on the same nodes and clients had worst latencies of 166 and 90 ms,
so no machine had paused. That points to the main log's own backlog, on a link with little headroom. It was not reproduced.

## The election that a member starts

The prepared successor made it needless to move the metadata leader away from a sequencer, and that is gone. A member still hands Raft a message of Raft's own to start an election, since etcd has no call for that.
Without it, a commit after the leader was killed took 1,124 ms at the median of five, against 45 ms. Logs on the `etcd` protocol wait for that, and so does every log's second failover. So it stays, and
`TestAMajorityDeposesALeaderThatAnswers` fails if a later etcd ignores the message.
