# A client goes back and forth between a cut-off node and a dead one

Found by a tester of the core, a hang. **Fixed.**

- **How it showed.** One of five nodes was cut off from the others, one was silent, and the other three restarted. 9 of 500 clients were then not answered until the cut was healed.
- **Cause.** The cut-off node had said that all the others were gone. A node that is gone counted as having failed 2 s ago, and a silent one takes that long to fail, so some gone nodes never had their turn.
- **Fix.** A client passes a node over only as many times as it has endpoints, and then tries it, whether it was said to be gone or left out of the nodes to go to. In Go and in Python.
- **Tests.** `TestAClientTriesEveryNodeThatACutOffOneSaidWasGone` and `TestEveryEndpointHasItsTurnWhateverWasSaidOfIt`, in `client`, and `python/tests/test_nodes.py`.
- **Cost.** A client that has looked for a node that many times makes one attempt at each that is truly gone, which may take a connection's timeout.
- **Attack.** The first fix only had the gone nodes take turns among themselves. A tester had two nodes say that the other three were gone, and then fall silent: 94 of 150 Go clients and 26 of 40 Python ones went between the two for good. Hence the count.
