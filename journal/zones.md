# Zones stay spread

- **Question.** Why did the loss of one zone stop logs, and why did a node that came back from a cut take them from healthy sequencers?
- **Answer.** Zones now rank above penalties, whatever is crowded is spread again, and a suspicion that is not new needs the agreement of other nodes.
- **Status.** The placement stands. The rule for takeovers was replaced in `4b21964`, by [a majority's verdict](failure-detection.md).
- **Commits.** `0d69a5b`.

## Placement

Nodes were ranked by fitness first and by zone second. A zone that had just restarted was on probation, and an overloaded one had penalties of up to 512 s, so
new segments got two replicas in another zone. Nothing ever looked at them again.

Two things changed. A node that works now ranks by zone before its penalty counts. A suspect third replica costs the majority nothing, whereas two replicas in one
zone make that zone fatal. And a group that could be spread more evenly is: a sequencer rolls its open segment, the repairer moves one copy of a sealed one, after any repair
that is due, and the metadata leader moves a member. All three ask `zones.Crowded`.

The price is that a zone whose only node is slow keeps getting replicas that drop out, at the pace of the 2 s probation, as it always did in a cluster of three nodes.
And `swap --nodes` with two nodes of one zone lasts only until the next review, if a node in an unused zone is fit.

## Takeovers

A node that is cut off takes every sequencer for lost, and its takeovers wait for the metadata store. When the cut ends, the store can answer before the sequencers do.

| Option | |
|---|---|
| Ask the sequencer once more | Its connection may be the last to come back, and a frozen one adds a timeout to every failover |
| Always ask the other nodes | It adds their detection time to every failover |
| Act only if another node has been up throughout | A short cut ends before idle peers are marked down, and a zone is cut together |
| **Act alone only while the silence is new** | An ordinary failover is as quick as before |

If the store answers within 50 ms of the suspicion, this node was in touch while the sequencer was silent, and it takes over. Otherwise it needs a majority of the nodes to
have lost the sequencer too, or after 3 s a majority of those that answer. A ping now names whom its sender has lost, so the others check at once.

This also ends the duel of two nodes that reach everything but each other, so the growing delay that used to damp it is gone. A cut that ends within those 50 ms still
looks like any wrong guess, and costs a handover. A failover that has to wait for an election of the store now also waits for the other nodes to notice; that was not timed.

## Three zones of three, one and one

The simulator once lost the zone that had three of five nodes, and the two that were left did not serve, since neither had two witnesses. The check was then excused for that case. But the promise is about any one of three zones.
An embedded store already keeps three members in such a cluster, and then nobody uses witnesses. Now the same holds with an operator's own etcd, and the check is strict again. The price is that of any cluster of three:
a machine that dies during another's restart needs an operator.
