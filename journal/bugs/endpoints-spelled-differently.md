# Another spelling of the endpoints turns stripes off

Found in a review by a model, a slowdown. **Fixed.**

- **How it showed.** Clients had `switchyard-0.switchyard.logs.svc:7400`, and nodes advertised `switchyard-0.switchyard:7400`. One node sent all of a 300 MB read. Heavy writers missed the sequencer's node, and all clients the cluster's verdicts on nodes.
- **Cause.** All three clients compared the endpoints' text.
- **Fix.** A node's greeting has the endpoint that it advertises, and the client's endpoint then stands for that. A light client learns only from the connections that it makes anyway. A heavy one greets its other endpoints if it lacks a node that it wants.
  An endpoint at which different nodes answer, and a client's only one, stand for no node. A node of 0.2.1 does not say, so its endpoint is compared as text.
- **What failed.** At first a reader waited half a second for the greetings, and then dealt its stripes. A greeting that came later would have gone unused. Now it waits for nothing, and deals again when it finds a server, which took about 10 ms.
  On an overloaded machine one node still sent over 90% of a read in some runs, as it did in two of four with the advertised spelling. The likely cause is that a reader takes slots from a server that is late.
- **Attack.** A model that tested the fix gave a client two endpoints for one node. It chose the second for its spare again and again, and so had none. All three clients now choose that last.
- **Not chosen.** To advertise the long names mends one manifest. To compare resolved addresses fails behind a forwarded port, and costs lookups in every client.
- **Tests.** `locate_test.go` in `client`, `test_nodes.py` in Python, and `nodes.rs` in Rust. `TestAHeavyReaderTakesStripesWhateverItCallsTheNodes` has real nodes.
