# After a long outage, each silent endpoint costs a client over 2 s

Found by a model testing restores, a stall. **Open.**

- **How it shows.** Writers had eight endpoints at which no machine answered. They had not resumed 25 s after the cluster was healthy again.
- **Cause.** After an outage of 5 s, a client gives each endpoint 2 to 2.5 s, one after another. That is for nodes which are busy with [a storm of connections](../reconnection-storms.md). Python and Rust follow the same rule.
- **Nodes that are cut off seem to cost as much.** In the recorder's `attrition` with seed 7206, two nodes of five answered clients but no other node, and the other three restarted. Most clients were served within 7 s, and the rest in waves 2 to 3 s apart.
  Two of about 1,500 waited over 10 s, and up to 11.2 s, on cores that had nothing else to do; three did on busy ones. By reading, the search for a better node takes those two in their turn, with the outage's pause before each. Nobody has traced a client to confirm it.
- **Not tried.** There was no time. Shorter attempts would feed such storms. Try opening TCP connections to all endpoints at once, and making the handshake with only one that accepts.
- **Test.** `TestAClientGetsPastEightFrozenNodesSoonAfterALongPauseOfAll`, in `client`, which is marked.
