# One suite for every client

- **Question.** How is a client in any language shown to be right, without a test that depends on timing?
- **Answer.** [The suite](../test/conformance/README.md) drives it by a line protocol, through a proxy whose faults begin on events. Wrong clients show that the cases catch what they claim to.
- **Status.** It stands. With the race detector, its 23 cases for six drivers and its wrong clients took about 45 s on four cores of a busy machine.

The problem: the transport's vectors cover framing, and each client had fault tests of its own. A client written from the documents passed every test of kills, and then stalled 23 times longer than Go on a freeze.

| To | Chosen | Not chosen |
|---|---|---|
| Lose exactly an answer, also under TLS | The proxy checks the tail before it passes on any byte from a node | Parsing both transports, which TLS prevents |
| Know that a log has forgotten a writer | Ask it about a later writer of the suite's | Sleeping for the window |
| Show that a client heeds its spare | Freeze the node while the client is idle, so that no timeout can move it | A limit on the pause, which a busy machine would break |
| Make wrong clients | gRPC interceptors change the Go client's requests | Patches to a client's source, which break as it changes |

## Wrong guesses

- The frozen case first required the client to hang up. Python by gRPC had left the node, but its connection was still open a minute later. A new spare now counts too, and the next append must avoid the frozen node.
- Two wrong clients passed at first. One kept a stream that was already bound to its log, and the other sent a chain's first batch alone. The cases now cut the stream, and use a new writer.
- The case of an accepted loss first expected a writer without a fence to stop. The documents say that it goes on.

## The Go client under random faults

Seven runs of 30 s each had 27 writers and six readers on five nodes, with kills, freezes, swaps, a log that was made again every few seconds, and a proxy that cut, stalled and delivered late.
They used the new client with new nodes and with those of `110b5a70`, and that release's client with new nodes, each with and without TLS. About 610,000 sends were checked against the logs for duplicates, order,
positions, the errors of joined conditions, and bytes that changed after a read. None was wrong. The runs had no restore or accepted loss, and their program was not kept.
