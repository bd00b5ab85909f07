# Resuming a TLS session at any node

- **Question.** When a node fails, 13,000 of 60,000 clients make new connections, and their handshakes take nearly three cores. A session could be resumed only at the node that began it. How can it be resumed anywhere, with no weaker secret?
- **Answer.** Each node seals tickets with keys of its own, and lends them to the others over their mutual TLS. The Go client offers its latest session to any node.
- **Status.** It stands. Python and Rust resume only as their TLS libraries do, at the same host.

## What it gains

`BenchmarkHandshake`, in `client`, has both ends in one process. On a busy machine 2,000 handshakes took 7.1, 7.5 and 8.1 s of user time in full, and 5.7, 6.3 and 5.3 s resumed: **about a quarter less**.
A review by a model had measured 0.85 ms against 1.1 in a bare program. The rest is the key exchange, which TLS 1.3 repeats. Its own gain in the headline was not measured.

## Options

| Option | Verdict |
|---|---|
| One key in the metadata store | It would be in every backup, and in an operator's own etcd |
| A key derived from the certificates | The nodes share no secret: only the authority has one |
| One key that a leader hands out | It needs a leader, and an order of keys after a partition |
| **Each node lends its own keys** | Chosen. Nothing is stored, and nothing is agreed. A ticket begins with its key's name, so opening one tries a single key |
| X25519 without ML-KEM | The review measured 0.77 ms by itself, and 0.53 with resumption. It gives up the post-quantum exchange, so it is left to a program's own `CurvePreferences` |

## What keeps it safe

- **Keys rotate daily, and are kept for eight days.** An hour was the first thought. But a server sends a ticket only in the handshake, and connections last for days, so the tickets would have expired before the failure that needs them.
- **A retirement makes every node forget all keys.** A node takes keys only from one that has heard of the same retirements. Otherwise a node that died before it heard could leave behind keys that the retired one has.
- **A ticket never stands for a certificate.** Go puts the caller's certificate in the ticket, so a key would have let its holder pass for any node. Such callers get no ticket, and a ticket that claims one ends the handshake.
- **Access tokens go with each call**, so resumption has no part in them.
- **A client checks the host of any server that does not resume.** Go resumes only at a host that the session's certificate names, so the client has to make that check itself while it holds a node's session. Programs with checks of their own keep Go's rule.
- **A node resumes only if its own certificate would have passed.** At first it did not ask. A second model resumed at a host that the certificate did not name, under an expired certificate, and under an authority that the client did not trust.
  Now the Go client names the host in ALPN, since SNI leaves addresses out and a node behind NAT does not know them, and nodes borrow keys only under one issuer. An empty host also passed the client's own check.

One limit is new. Whoever has read a node's memory can pose as any node to clients whose sessions are from before that node was retired, where its private key alone passes only for its own hosts.
That key is also enough for any client that connects to one of those hosts, and so takes its session from there. Such a client has given its access token away already.
