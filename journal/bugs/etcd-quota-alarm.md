# An etcd that has reached its quota stays stopped after a trim, or for good

CORE10 and STOR7, a hang. **Fixed.**

- **How it showed.** With a third or two fifths of the data deleted, writes still gave `database space exceeded`. If the member that had raised the alarm was replaced, they did for ever.
- **Cause.** The alarm was cleared once the file was under three quarters of the quota, but the file shrank only once half of it was free. Each member cleared only its own alarm.
- **Fix.** A file within a 64th of its quota is defragmented as soon as that much of it is free, and the alarm is cleared below that size. The leader clears the alarm of a member that is removed or away.
  The `etcd` protocol should no longer get that far, since the alarm also refuses the writes of a handover, and with them tail checks. Its logs are `REFUSED` a 32nd before the quota, [as for full disks](etcd-fills-disks.md).
- **Tests.** `TestAFullClusterTakesWritesAgainOnceTwoFifthsOfItAreDeleted`, `TestAFullEtcdTakesWritesAgainOnceAThirdOfItIsDeleted`, `TestTheAlarmOfAMemberThatHasBeenReplacedIsCleared`
  and `TestAMemberIsCrowdedBeforeItsQuotaAndWhileItCanStillDefragment`, in `internal/meta/embedded`. No cluster has been run to the real quota of 32 GiB.
- **Cost.** The protocol holds 31 GiB of its 32.
