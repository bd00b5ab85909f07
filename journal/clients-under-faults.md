# Checking the clients under faults

- **Question.** How do the general checks find a bug that is in a client, such as an epoch that outlives its log?
- **Answer.** `verify` runs the shipped Go client through bad links, leaves it idle, and deletes its log under it. The simulator does the same to the nodes' side.
- **Status.** It stands.
- **Commits.** `1ad6d3a`, `0d7d3cc`, `f2b231b`.

## The problem

Two bugs were in the clients, and no check could see either. `Log.Append` failed for ever once its log was deleted and made again, and an idle client's append
expired in a failover. The clients in `verify` had perfect links, were always busy, and never lost a log.

## What was chosen

**Bad links are part of the workload, not a fault that is drawn.** There are about thirty kinds of fault, and a run of 20 s draws about a dozen, so most runs would have had none.
Only the services use these links. The probes and the operator's calls do not, so a late request cannot undo what the nemesis has just arranged.

**Idle clients have worse links than the others.** The bug needs an append that is sent twice just after its writer was forgotten. A client that appends once in a few seconds seldom meets a failover,
so its links harm one piece in eight, and briefly. A correct client is expired only after half a window without an answer, and an earlier expiry is a violation.

**The log that is made again has a record of its own** (`history.Lives`). The ordinary checker needs every position to be read in the end, and a deleted log cannot be.
This one holds each answer against the times at which each log certainly existed, and looks for an entry in two logs.

No log is made or deleted while the metadata is being restored, so that combination is not checked.

## What the work found

- A probe of the full deduplication table waited seconds for room, between most rounds of faults. A run of 40 s had 8 faults. With the probe's writer kept in the table, a run of 60 s with another seed had 37.
- The pause before a churning writer's retry was drawn from zero upwards on a logarithmic scale, and so was never a pause. `verify` missed `full-table-evicts-writers` until that was fixed.
- The Python test of a frozen node found that the `etcd` protocol could not be founded with one node of three down.

[Planted bugs](planted-bugs.md#writers-and-clients) has what catches each mistake.
