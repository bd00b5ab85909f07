# Findings with codes

- **Question.** `status` gave advice that contradicted itself, and a hundred lines for one fault. How can it give one action for each fault, and stay short?
- **Answer.** Every sentence is a row of [one table](../internal/cluster/finding/kinds.go), with a code and the codes that take precedence over its action. A report spells out each code for three logs.
- **Status.** It stands. Precedence is a list made by hand, so a pair of faults that nobody has tried can still conflict.
- **Commits.** `3d377173`. Its parent has the bare sentences, and a table in the runbooks that names a test for 14 of them.

## The problem

With three of five nodes killed and one restarted, `status --all` said both "no log can be swapped" and "swap the log". It called a sequencer lost on a node that it showed as up.
Each part of a node made its own sentences, so the report could only drop exact repeats, and cut the list at 100. A fault of many logs could thus push any other finding off the end.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep the sentences, and find their codes with patterns | A second copy of every sentence, which a rewording breaks silently |
| Give no consequence an action | After a lost majority, the way out (`node vouch`, `log accept-loss`) is in the consequences |
| One line for each code | `accept-loss` and `log confirm` differ from log to log. A group must not show one log's command for all |
| **A table, with precedence and a few examples of each code** | `go vet` cannot check the formats, so a test counts the arguments of each call |

Nodes of `110b5a70` exchange bare lines. A new node asks for codes with a field that those ignore, so codes work before an upgrade is confirmed, which is when an operator needs them.
An older node's lines get the code `UNCODED`, and take no part in precedence.

## What real faults showed

These ran on local processes: a frozen node; one to four of five dead, and two of those restarted; a drain; full disks, alone and with a dead node; a quota; a standby; and each step of an upgrade from `110b5a70`.

| `status` said | Now |
|---|---|
| "Check its name servers" of a member whose peers were only waiting for a vouch | That points to `DISK_UNVERIFIED` |
| "Wait for the repair" beside a drain, which holds the repair back | It says to bring the drained node back |
| "Wait for the leader to mend that" from a follower, beside the leader's "no node is free" | The first points to `NO_SPARE_MEMBER` |
| Nothing, while a quota refused every append of a log | `QUOTA_REACHED`, a warning |

Two guesses were wrong. A silent store first deferred to a member that waits for a vouch even with nodes down. But half of the voters may be gone, and then only a restore helps, so that advice stays.
And arranging 10,000 findings was taken to be cheap. It took 32 ms on a busy machine, in one turn of the loop. It now copies less (16 ms, and 4 MB for 14), and yields after every 128.
