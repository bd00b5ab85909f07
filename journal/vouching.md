# Telling an intact disk from an older copy

- **Question.** How does a node that restarts prove that its disk has not gone back in time?
- **Answer.** Other nodes keep a count that it tells them, and vouch for it if the disk is no older than that.
- **Status.** The count stands, with [a quorum of witnesses](witness-quorum.md) on five nodes or more. That a witness which was down may stand in for an absent node
  [lost entries](bugs/older-disk-decides.md) and is gone, and a count [no longer vouches for a replica](bugs/disk-loses-last-writes.md) without that quorum.
- **Commits.** The page is of `f12dbea`.

Two scenarios must end differently. Everything loses power, one of three machines never returns, and the others resume. Or C is
cut off, A and B acknowledge more, and A returns from an older disk while B is cut off: then A and C must decide nothing. A's
disk looks the same in both, so the evidence is C's: a count that A tells it, and whether C was in touch until it went down.

## What changed from the first plan

The first plan had one verdict for each node, and a counter that stands still until the disk is vouched for, so that an old
disk cannot count past what it lost. It fails on paper with five nodes: once one has died, a node that restarts might have
worked with it unseen, so it would wait for ever, though its metadata partners and the replicas of its segments all answer.

- **A verdict is for a group**: the store's members, or the replicas that took a segment's appends.
- **So a node works while some groups still wait**, and has to count meanwhile. The count starts again in each run, and the
  disk keeps how its last 64 runs ended. The count of a run that has ended never moves, which is what standing still was for.
- **A witness stores the pairs that it has in sight**, not those that it has lost. Otherwise one that had never heard of a
  node would stand in for it.
- **A running witness never stands in**, however short the cut. Only one that has restarted does, for pairs that it had in
  sight when it went down and has not sighted since. A refused connection was considered as proof that a node is down, and
  dropped: a firewall can say the same.
- **Vouching is the last resort of a seal.** It counts only after the other replicas have failed to answer.

The price: with one of three members dead, a restart of another waits for an operator. With a spare node that lasts only
until the dead member is replaced.

## What the tests found

A twin that knows what each disk has lost judges random scenarios of kills, cuts and rollbacks. In a run of 20,000 it found that
a witness which remembered four identities of a node forgot the first, whose disk was then vouched for when put back once
more. It now remembers 32, and the limit is stated with the promise.

With the verdict forced to *vouched*, the test on real processes saw a stale replica decide a tail. The same mutant failed the
metadata test only on its status: the two members made no decision within the 4 s allowed, on a heavily loaded machine.

A node that waited could not be vouched for through its own port, because the client checks a node's health first, and that
call was refused until the node was ready.

## A count that rested

To save idle nodes' time, a node that writes nothing counts only once a second. Seed 4159280 of `929951a` showed the price. A spare was backed up at rest, with the
count 3. It became a replica at 600 ms, acknowledged nine batches, and was put back at 755 ms, just before its next tick. All four witnesses answered, and all had heard 3.
The guarantees allowed for that, but it was not undecidable. Three things changed, each with a test that fails without it.

- **The count goes on with the first write after a rest**, or when a copy is prepared, which keeps that sync out of a handover's pause. In that seed the witnesses now hear 4
  at 604 ms, before the first append. The acknowledgement does not wait for them, so a sync and a message are still uncovered, as is a tick of steady writing.
- **A witness saves a writing node's count within an eighth of a tick.** It had waited for its own next count, which at rest is up to a second away, so a power cut
  could make it forget more than the guarantees said. No seed found that; a scenario did. Saving at once would cost a write for each node, and this costs about one a tick.
  Its effect on appends has not been measured. An idle cluster does no more than before.
- **A sealer refuses an end below a mark that it has seen.** The one in that seed had read all nine batches. Only a trim point happened to stop it.

The simulator's dice are as they were, so they can still draw a loss in the few milliseconds that remain. Sweeps of 12,000 seeds with only rollbacks, kills and stops
drew none, before the change or after. They refuted 10,546 and 11,010 disks.

## Cost

Percent of a core, idle for 10 s, on a shared 32-core virtual machine with a load of 20 to 60, or of over 70 for the last row.
"Without" is the same code with the counting switched off.

| Five nodes | Metadata member | Other node |
|---|---|---|
| Without | 2.8–3.3 | 1.7 |
| Counting every 250 ms | 3.7–4.2 | 2.6 |
| Counting every second while nothing is written (chosen) | 2.5–3.5, and 2.6–3.1 without | 1.5, and 1.4 without |

A member is at the aim of 3% or over it on this machine either way. With 45 nodes and the first version, a member used 8–13%
and another node 5%, against 8–12% and 3.6% without. The later run of 45 met a load of 168, and shows only that they start.

One of five nodes was ready 53–152 ms after a kill and a start, and all five after 217–639 ms. With 45 nodes and the first
version those were 55–66 ms and 558–625 ms.
