# Security

- **Question.** How are nodes and clients identified, without the metadata store on the path of an append?
- **Answer.** Nodes have certificates. Clients have random access tokens, which each node checks against its mirror of their hashes.
- **Status.** It stands.
- **Commits.** Certificates are `3e59112`, and access tokens `dac22e7`. The cost at peak is of `7470e1a`.

**The problem.** A node has five ports, and three of them give the whole cluster to whoever connects. Checks had to stay off
the metadata store's path, as appends do, and must not turn a fault into a wrong answer.

## Who a caller is

| Option | Why not, or why |
|---|---|
| Client certificates | Awkward for `curl` and browsers, and revoking needs lists. Worse, a client would hold something signed by the authority that the nodes trust |
| Signed tokens (JWT) | Nothing to look up, but revoking needs a mirrored list anyway, and then there is a signing key to guard as well |
| **Random secrets, hashed in the metadata store** | The mirror that every node already keeps carries them. One SHA-256 for each call, and none for each message of a stream |

Nodes have certificates and clients have none, so the two cannot be confused. In case an operator's authority signs other
things too, a node's certificate also needs its own organizational unit.

**The first credential.** A token in a flag or a log leaks, and "open until the first admin exists" is a race. A node's key can
already write to the metadata store, so letting it call the API gives nothing away. It also recovers from a lost token, and
works while the store is down.

**A mirror may be behind.** A node that was paused would call a new token wrong, which is final for a client. Asking the store at
each miss lets strangers load it. So a token's text carries the revision that stored it: a node that is short of it says "try again".

**Cutting off a stream** ends it as *unknown*, since batches already passed on may land. The client tries again, is refused
on arrival, and knows which batches were unresolved. With a rotated token in its file, it simply goes on.

## Where the check is

gRPC's interceptors see a unary call only after its message is in memory: 4 MiB for each of 4,096 streams on a stranger's connection.
The check is in the tap handle instead, which sees the headers alone. It cannot block, which is why the config database mirrors
the tokens for its log rather than asking the cluster about each caller.

Cursors were hard to place. Under `read`, one reader could release another's and let the log be trimmed under it; under `append`,
every consumer could write. So a reader owns the cursors that are named after its principal.

## What went wrong

- The first secure cluster passed every command, but logged "bad certificate" during its first election. The ping with which a member decides
  whether etcd's leader is alive had its own HTTP transport, without the authority: under TLS a slow leader would have counted as dead.
  Only the log of failed handshakes showed it. A test now requires a healthy cluster's logs to have none.
- An oversized HTTP header got a reset, not its 431. The connection's wrapper had hidden `CloseWrite` from the server.
- A node that was restarted without `--certs` started in the clear, on a secure cluster's data. Its directory now remembers.

## What it costs

`benchmarks -peak 20000 -scale 0.3 cost`, one run each, on a machine that other work kept fully busy:

| | Nodes' cores | Median latency | p99 |
|---|---|---|---|
| In the clear | 2.04 | 3.3 ms | 12 ms |
| `-secure` | 2.11 | 3.1 ms | 40 ms |

That shows no large cost in CPU at an eighth of peak, and says nothing reliable about the tail. Two things to suspect at peak: Go's TLS makes
a system call for each 16 KiB record, where the mesh otherwise gathers a whole queue into one, and the mesh's direct write of small frames is off.

At peak, on an otherwise idle machine (`7470e1a`, one run each):

| | Nodes' cores at 150,000/s, 5 s | Median latency | p99 | Maximum throughput, 6 s |
|---|---|---|---|---|
| In the clear | 2.22 | 2.9 ms | 4.4 ms | not run at this length |
| `-secure` | 3.42 | 3.6 ms | 6.0 ms | 678,000/s on 8.4 cores |

So TLS costs about half as much CPU again, and 0.7 ms. Earlier builds in the clear reached 581,000 to 772,000/s on 4 to 6 cores.

## Details that the manual leaves out

- A node that has not heard of a new token yet asks the caller to try again. One that cannot reach the store sends database replicas to another node.
- A node that has started without the store counts towards the half that keeps tokens valid only once its disk is vouched for. An operator's own etcd counts as reached only if most nodes confirm that it has lost no write.
- A token is deleted a minute after it ends, or up to a day later if no running node saw it expire. Expiry goes by the last time that most nodes agreed on.
- A new connection uses the certificate files as they were at most a second ago. A node checks its own certificate as it starts, and takes its name from that if it has no `--name`. A failed handshake is logged at both ends.
- A restore keeps what any initial member's disk knew of retirements.
- The ports between nodes keep at most 256 unfinished handshakes between them, and a database replica 1,024 connections without a credential.
