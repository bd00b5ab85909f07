# The path of an append, attacked

A model that had not written them tested [the idle writer's question](../idle-question.md), [the slimmer writer](../slim-writer.md), [waiting in place of refusals](../waiting.md) and the submissions in columns.
It had four cores of a machine whose load average was 40 to 250. **No append was lost, landed twice or left its writer's order.**

## What broke

- **A busy gateway told a forgotten writer that the log knew it**, 23 times in 30 after the window had been shortened. By reading, so did a loss in a log that had been promoted twice. Both are [mended](../idle-question.md), and the same run now gets `EXPIRED` 30 times.
- **On three nodes, a first swap to `etcd` hung while one node was away.** A member that starts without a memo has its partners save its count, and the founders waited for both of theirs. No memo can speak for a founder, so they no longer do.
  By reading, a member that fails and tries its data again within one process still needs both partners. That was left.

## The recorder

Each run had seed 1.

| Scenario | Result |
|---|---|
| `upgrade`, `expiry`, `quotas`, `tenants`, `restores`, and `mixed` with TLS | Held |
| `overload` | Broke G20 once, with 10.7 s. That is [known](../bugs/request-waits-unread.md) |
| `blackout`, with two other tests on its cores | Broke B14, G14 and A10, with waits of up to 65 s after the kill. The worst wait was 8.7 s before any fault, and a disk came near full |
| `blackout`, with lighter tests on its cores | Broke G18: `status` was healthy a second after the restart, before a log's clients had been answered, [as once before](promises-at-the-end.md) |
| `blackout`, alone | Held. The light clients' worst waits were 9.1, 5.7 and 7.6 s, and those of 0.2.1 were 9.1, 5.8 and 10.1 s |

The later runs of `blackout` were made to tell starvation from a regression. 0.2.1 was not run as starved as the first.

## What else held

- **A crowd.** A process had 620 to 800 writers, with callbacks that blocked for up to 2 s, closes with appends in flight, and entries of up to 300 KiB, through kills and freezes. It ran with TLS, and once with the race detector. No goroutine or descriptor was left.
- **A proxy** broke one gRPC request in eight, and repeated every stream at a random node, up to 2 s later. Of 2,196 copies, 1,410 had batches beside `bind`.
- The same writers of 0.2.1 against these nodes, and these writers against the nodes of 0.2.1.
- An idle writer's question at a busy gateway that was frozen through an accepted loss, and through a log's deletion and creation.
- 3,000 light clients on three nodes, at 23,000 appends a second for 80 s. With one log a third of them moved once, and with twelve logs none did.
- 310,000 fuzzed submissions and replies, and the suites of the Python and Rust clients but for the swap above.

Not tried: a question at a busy gateway through a restore, memory under an overload beyond what the existing tests bound, and a fleet of Python or Rust clients.
