# Clients cannot connect through HAProxy's gRPC mode

Found in a review, a broken promise. **Fixed.**

- **How it showed.** Behind HAProxy 2.6 with `proto h2`, the command line and Python failed with EOF, and never fell back on gRPC.
- **Cause.** HAProxy closes the connection at the direct transport's preface, without sending a byte. The clients took that for a dead node.
- **Fix.** A hang-up during the preface leads to gRPC, unless that endpoint has already answered a preface.
- **Tests.** The vector "a proxy that hangs up on the preface" in `api/direct_transport_vectors.json`, which both clients run.
- **Cost.** A node that dies during a client's first preface costs that client one more failed connection.
