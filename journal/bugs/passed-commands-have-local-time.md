# Commands that replicas pass on after a loss get the local time zone

Found by a model testing the replica library, a wrong answer. **Fixed.**

- **How it showed.** A state machine formatted `Command.Time`, on machines that were not on UTC. After an accepted loss, two replicas that had been passed the last commands answered 12:07:34 where callers had been told 03:07:34, and outvoted the third.
- **Cause.** An entry from the log is in UTC. One from another replica was rebuilt with `time.UnixMicro`, which gives local time.
- **Fix.** It is in UTC too.
- **Tests.** `TestACommandThatIsPassedOnHasTheTimeAndTheZoneOfTheLogsEntry`.
