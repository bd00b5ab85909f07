# Pins

- **Question.** How can an operator keep a log on chosen machines, without that choice ever causing an outage?
- **Answer.** A pin is a list of preferred nodes in the log's layout. Placement reads it, failover does not, and a sequencer that finds a fit pinned node unused hands over.
- **Status.** It stands.
- **Commits.** `3c94e1f`.

## The problem

`swap --nodes` placed one segment, and at peak a segment lasts three seconds. In a run on seven machines whose links differed by a factor of two, a log
that was created on the three best had copies on all seven within ten seconds, and replicas on the weak ones dropped out.

## Choices

- **A preference, not a condition.** With three pinned nodes and one dead, a strict pin leaves two copies until someone acts, and with two dead it stops the log.
  So other nodes stand in, and `status` has a warning rather than a problem: the log is as safe as any other.
- **The pin is in the layout**, so swaps, backups and the segments' own descriptions carry it with no new code.
- **Failover ignores it.** The standby is best placed where it holds no copy, and a pin of three nodes has no such place. The planned swap
  that follows every failover, to replace the dead replica, also returns the log to a pinned sequencer.
- **Returning must end.** Nodes can differ on who is fit. So a working log moves only up the pin's list, and the node that asks for other replicas is the one that places them.
- **Zones outrank a pin.** At first the pin won, as the operator's own word. Within a hundred seeds the simulator had pinned two replicas into one zone, cut that zone's power, and reported the outage.
- **Penalties still count.** A log returns to a node that was too slow only when its penalty has ended, so a weak pinned machine is tried ever more rarely.
  But a saturated sequencer is relieved only by another pinned node. An overload looks the same as a weak machine, and the operator has said which machines are strong.
- **A swap to nodes outside the pin is refused** unless it says what becomes of the pin. It would have been undone 200 ms later.

The simulator pins logs in a share of its swaps, and `pin_test.go` has the scenarios.
