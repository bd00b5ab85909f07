# An operator's own etcd

- **Question.** etcd keeps every revision unless it is told otherwise. Who keeps an operator's own etcd from filling, and how does a node learn that its settings suit?
- **Answer.** The operator compacts it. The nodes try its limits when they start, watch its size, and pass its refusals on in its own words.
- **Status.** It stands.
- **Commits.** The one titled "meta: check an operator's own etcd". The other options were weighed and not built.

## The problem

A swap and a trim add about 18 KB for good, so etcd's default quota of 2 GiB lasts about 120,000 of them. Then [nothing said that it was full](bugs/own-etcd-fills-unnoticed.md).

## Choices

| Option | Verdict |
|---|---|
| Compact it, as the embedded store is | Compaction is not by prefix. It would cancel other programs' watches and drop their history |
| Refuse an etcd that has no automatic compaction | etcd does not tell a client that setting, and another program, such as Kubernetes, may be compacting it |
| **Compare each member's size with its quota** | Chosen. It also sees what other programs write, and space that only a defragmentation gives back |

etcd's status gives the quota from 3.6 on. An older one's is read from `/metrics` on the client port. If neither says, `status` warns of that.

The limits and permissions cannot be asked for either. So a node sends the largest transactions that it will ever need, under a condition that is false. etcd checks them and writes nothing.

A change used to retry a refused write until its client called the node silent. It is now canceled once refusals have lasted a second. Its outcome is reported as unknown, since etcd applies the write that meets the quota.

## Tried against

etcd 3.4.23 and 3.7, each filled to its quota, and each with TLS and a role that has only the prefix. A full 3.4 refuses the store's reads too, so `status` puts a refusal before any guess about the network.
