# After a long outage, each silent endpoint costs a client over 2 s

Found by a model testing restores, a stall. **Open.**

- **How it shows.** Writers had eight endpoints at which no machine answered. They had not resumed 25 s after the cluster was healthy again.
- **Cause.** After an outage of 5 s, a client gives each endpoint 2 to 2.5 s, one after another. That is for nodes which are busy with [a storm of connections](../reconnection-storms.md). Python and Rust follow the same rule.
- **Not tried.** There was no time. Shorter attempts would feed such storms. Try opening TCP connections to all endpoints at once, and making the handshake with only one that accepts.
- **Test.** `TestAClientGetsPastEightFrozenNodesSoonAfterALongPauseOfAll`, in `client`, which is marked.
