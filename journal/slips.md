# Slips

- **Question.** Who asks before an operator's slip destroys data?
- **Answer.** The node. It refuses with `UNCONFIRMED` and says what would be lost, so that the command line, HTTP and gRPC ask alike.
- **Status.** It stands.
- **Commits.** `07bd829`.

**The problem.** `log delete` destroyed a log at once, `--retain-bytes 500` meant 500 bytes, and `--replicas 1` was taken without a word.

| Option | Why not, or why |
|---|---|
| Ask in the command line only | `curl -X DELETE` and a deployment script would have no guard, and the command line does not know the tail or the sizes |
| Prompt on a terminal | Scripts have none, and the same command would behave in two ways |
| Keep a deleted log for a day | It helps only with deletion, and an operator often deletes a log because the disks are full |
| **The node refuses a request that is not marked as confirmed** | One rule at every endpoint. The refusal is also the dry run |

A policy needs confirming if it lowers a limit that the log is already beyond. That test errs towards asking: it counts the open segment, and
every segment with any entry beyond the limit. Our first version compared how far the old and the new policy reach, and so stayed quiet when both
reached into the open segment. Migrating a log that has one replica asks too, because its older segments would lose their other two copies.

`DeleteLog` in the Go and Python clients confirms by itself. A program cannot be asked, and the name says what the call does. `Swap`, `SetPolicy` and
`CreateLog` do not say so, and take an option. `trim --before` names the very positions that go, and does not ask. The dashboard offers none of these changes.

**Archives.** Moving three copies to one archive is going below three copies, so it asks unless there is a mirror. A policy asks only when its destination changes.
The message says so if segments would lose a mirror that they have, which `archive --to NEW` used to drop without a word.

**A trim that a cursor holds back** could not be withdrawn, so a mistyped position destroyed its entries days later, as the reader advanced. `trim --cancel` withdraws it.
Letting a lower `trim --before` replace a higher one would need no new flag, but two clients that trim one log would then undo each other, and so would a late retry.
One simulated run in ten makes both slips, a trim and a policy, behind a cursor and takes them back.
