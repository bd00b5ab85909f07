# A successor whose driver died keeps its nodes from retiring

CORE14, a hang. **Fixed.**

- **How it showed.** By reading. A log on `etcd` has no standby's successor, and nor has one whose only copy is at its sequencer. If a node died just after
  it had recorded a successor for such a log, in a move for a pin or for slowness, that stayed in the chain until the next handover.
  No node that it named could retire meanwhile, and the retirement gave no reason.
- **Cause.** Only a standby replaced a successor that had been abandoned.
- **Fix.** A sequencer that sees another node's planned successor stay for 10 s rolls its segment, which ends that successor first.
  If it cannot be ended, `status` says so, as of any handover that fails.
- **Tests.** `TestASuccessorWhoseDriverDiedKeepsNoNodeFromRetiring`, in `test/sim`. It uses a log with one replica, since the simulator has no `etcd` loglet.
- **Cost.** One handover.
