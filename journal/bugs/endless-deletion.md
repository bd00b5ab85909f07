# Deleting a log goes round for ever if one sound disk is slower than the rest

CORE9, a hang. **Fixed.**

- **How it showed.** Four disks took 40 ms and one 350 ms, which is too little to be judged slow. `DeleteLog` never returned,
  and the log was sealed and reopened 73 times in 30 s.
- **Cause.** A deletion sealed the log, and then waited for every sound node to record it in its manifest. The sequencer
  opens another segment 250 ms after a seal that nobody follows up, so the deletion always began again.
- **Fix.** The nodes record the deletion before the seal, so that only the metadata store's write follows it. They are told again only if the log was handed over meanwhile.
- **Tests.** `TestALogIsDeletedThoughOneSoundDiskIsSlowerThanTheRest`, in `test/sim`.
- **Cost.** A deletion that fails at the seal has now been recorded, which takes a handover to undo.
- **Attack.** The deleting node was killed before the seal, which found [a new bug](abandoned-deletion.md).
