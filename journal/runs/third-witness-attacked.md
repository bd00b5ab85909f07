# The third witness, transfers of etcd's database and five seeds, attacked

A model that wrote none of these changes ran them on four cores of a busy machine. So the times show only large effects.

## The third witness

All but three nodes were stopped for the first 10 ms of an append. All were killed at the acknowledgement, two of the three got their earlier files and counters, and the third stayed away.

| Cluster | Outcome |
|---|---|
| 0.2.1 on five nodes: three replicas, five replicas, or a quick witness outside the segment | Acknowledged by three nodes in 5 to 7 ms, and **lost**, in each of the three |
| This build: those three, `striped`, a replica as the absent node, zones on five and six nodes, and seven nodes with three and five replicas | The append waited for the stopped nodes, and its position was not given again |
| Half upgraded, with the sequencer or the outside witnesses on 0.2.1 | The same |
| Half upgraded, with all three replicas on 0.2.1 | **Lost**, as in 0.2.1 |

Once the absent node was back, three of these runs read the entry. In the others the log stayed unreadable. One was looked into: two of its three replicas had lost data, the entry was on the third, and `accept-loss` offered to save it to a file.

The worst append, in ms, of 1,500 a second, while nodes outside the segment failed. Each is of one run, in which calm spells reached 40 to 140 ms.

| Fault | One node | Two nodes | 0.2.1, one | 0.2.1, two |
|---|---|---|---|---|
| Killed | 87 | 124 | 85 | 78 |
| Frozen | 67 | 141 | 63 | 65 |
| Each sync takes 50 ms | 55 | 267 | 59 | 46 |
| Syncs hang | 102 | 143 | 56 | 56 |

## Recorded clients

Two runs mixed 152 swaps with kills, pauses, cuts, wipes and rollbacks, on five nodes and on six in zones. Their 1.2 million entries had nothing lost, repeated or out of order, and the checker found each fault that was planted in the record.

Two shorter runs after the fix of the restore had the same result. In one, which shared its cores with three test suites, an append waited 4.3 s while a node was paused.

A member of the `etcd` protocol was wiped five times under 3,000 appends a second. During the transfer its link was slow, it was frozen or killed, or the other members restarted in turn.
It caught up each time, and no node had more than 336 MiB of its 512. With the sequencer cut from the nodes that had no copy, followers were at most 458 entries behind, of 6,000 a second.

## Seeds

- **50000003616, 60000001127, 1060000000491 and 60000003523** were [a mistake of the auditor](../bugs/older-disk-passes-unnoticed.md). Tracing the second showed [a real loss](../bugs/former-disk-passes-for-intact.md) that no seed had reached.
- **50000003722** is a stall. A begin that never committed was only on a disk that answered the restore and was then wiped. The log stays read-only, and asks for `accept-loss`.
  The first round had stored that segment as the last, and later rounds could neither find its description nor set it aside. It is not fixed. The seed now takes another course, and four scenarios of that shape did not bring the stall back.
- **101914** stays [open](../bugs/restore-question-flickers.md). Its two nodes take turns to store a chain, each without the other's answer, and only one of them asks the question.
