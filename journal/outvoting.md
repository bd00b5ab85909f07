# A replica that may be wrong

- **Question.** With no list of members, how does a replica learn that it is the wrong one, and what keeps its state out of the snapshots?
- **Answer.** Replicas report their checksums at agreed positions of the log and count the reports. A snapshot is confirmed that way before a byte of it is written.
- **Status.** It stands. [A tie now silences both sides](bugs/tied-replicas-answer.md).
- **Commits.** `389782d`.

## The problem

The first version reported divergence and acted on nothing. A SQLite replica with a full disk swallowed its errors, since `Apply` could not return one. It knew that it
differed from the others, won its turn to write the shared snapshot, and new replicas restored the wrong state from it. A config database replica that was cut
off from the log had the same fault in another form: it kept its watches open and silent, and Kubernetes served stale roles.

Nothing here was settled by measurement. The options were judged by what a second fault does to them.

## Who votes

- **A list of members** would make a majority exact, but joining and leaving would need an operator, which is what the library exists to avoid. The electorate is
  instead whoever reports on one check. That needs all to report at the same position, hence a check entry, where each used to report wherever it happened to be.
- **Stopping an outvoted replica** is simpler than leaving it running and silent. But reports arrive one by one: if two of twelve are wrong and report first, the other ten are
  each outvoted two to one for a moment. So the verdict must be revocable, and is a function of the reports so far.
- **Judging by the newest check alone** lets a wrong replica clear itself once the others are down. A dispute therefore lasts until more replicas agree than had objected.
- **Reporting on old checks** would let a replica in a crash loop outvote the rest, so a replica reports only on checks appended since it started. It still counts old reports for itself,
  which is how a restarted replica with the same fault is silent before its first read.

## The digest left the rolling checksum

The checksum used to fold in the digest after every command. Batches end in different places on each replica, and an upgrade changes the digest at a different position on each,
so that could not stay. The checksum is now a rolling hash of the commands, combined with the digest at the check. A state that differs and becomes equal again between two checks is no longer noticed.

## Confirm, then write

The alternative was to write a candidate and mark it confirmed later. That needs markers, a sweep of candidates that never were confirmed, and care in every reader of the store.
Confirming first holds the machine's image for one more round trip through the log, and makes the rule short: whatever is in the store is confirmed.

One agreeing report is not enough, since in a tie of two against two the wrong pair may speak first. The writer waits for a majority of the largest recent turnout, or else for one `ReportInterval`.

What is confirmed is the state, not the bytes. A snapshot that restores to another digest is caught when it is restored, and the older one is used.

## A replica that is cut off

An idle log and a cut link look the same to a reader, so the config database checks the tail ten times in each `--log-timeout`. etcd ends only the watches that require a leader. Here the others
end too, with an error on which clients resume elsewhere, because with twelve replicas there usually is somewhere else. During an outage of the whole log that would be a reconnect
loop, so a watch opened meanwhile is held until the next timeout.

## The general check

The simulator does not run the client library, so replicas have random faults of their own, in `TestChaos`. Its state machine carries a flag, outside the digest, that says
whether the state is really wrong. That is how it can tell a wrong answer that is excused, before the next check, from one that is not.

`make planted` puts eleven bugs into `replica` and two into `configdb`. At first the chaos missed one, a stale read of a replica whose `Apply` had failed, because its callers
left as soon as the replica stopped. Now one reads once more.

Of the first ten runs of three rounds, one failed, on a bug in the log itself. The replicas had trimmed into the open segment, that segment was lost, and the handover then
refused for ever to end it below the trim point.
