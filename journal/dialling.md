# Dialling

- **Question.** A failover needs connection attempts that give up within a second or so. How can those survive a lookup that takes five, or a name whose first address is silent?
- **Answer.** A lookup belongs to the process and not to the attempt. Its answer is remembered, and a name's addresses are tried side by side. Package `dial` does that for Go, and `_dial.py` for Python. Neither uses a proxy.
- **Status.** It stands.
- **Commits.** The one titled "dial: one way to resolve a name and connect". The other options were weighed and not built, so this page has no figures for them.

## The problem

[One silent name server](bugs/silent-name-server.md) locked every new client out, [`HTTPS_PROXY`](bugs/proxy-variable-stops-metadata.md) stopped the metadata store, and
[HAProxy](bugs/proxy-that-hangs-up.md) looked like a dead node. The mesh, etcd's transports, grpcio and both clients each dialled in their own way.

## Choices

| Option | Verdict |
|---|---|
| Longer dial timeouts | Every failover past a machine without power would wait for them, and two silent name servers would outlast them again |
| Resolve once, at the start | A machine that has moved is never found |
| Cache answers for their time to live | The system's resolver does not give it, and a pod that has moved would be missed for as long |
| **Look up at every attempt, but wait only 100 ms if an older answer is known** | Chosen. With sound name servers a move is seen at once. With slow ones it is seen one lookup later |
| Go's own fallback between addresses | It races only IPv4 against IPv6. Within a family it gives each address at least 2 s, which is the whole attempt |

A failed lookup keeps the old addresses, but "no such host" drops them, since they may be another machine's by then.
An address that failed, or accepted a connection and then said nothing, is tried last the next time. So attempts that are too short for a long list still get through it.

A client asks a node about itself over one connection and sends its calls over others. So a `Session` keeps those at one address, and the next session begins at another.

## The embedded etcd

etcd has no setting for its peers' dialer or proxy. Adding to `NO_PROXY` would not do: Go reads it once, and members come and go. Clearing the variables would take the proxy from S3, and from a program that embeds a node.
So each member registers a transport of ours inside etcd's three, which it reaches by reflection, as it already does for the gate before Raft.

At its first start a member asks its peers about the cluster while the server is being made, before those transports can be reached. So `join.go` asks them itself, and writes the empty log with which etcd would have begun.
That skips etcd's check that the peers' versions are compatible with its own. Look at `join.go` and `calls.go` again when etcd is upgraded.

## What is left

S3 is dialled by the AWS SDK, which should obey the proxy. A `--listen` with a host name is looked up once for each port, so slow lookups make such a node slow to start.
