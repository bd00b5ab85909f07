# Clients stay for good at a node that has not heard of their token

Found by a model testing access, a stall. **Fixed.**

- **How it showed.** One node of five was cut off. A token was then made or rotated, or the node restarted. Up to 9 clients of 30 retried there until their deadlines, while four nodes served. A retired node that was still running did the same, with no fault.
- **Cause.** The node said `REFUSED`, which means overload, and every client stays at a node that says so. Over HTTP that is 429, on which no balancer moves.
  A token that is disabled after a restore, a doubt about the time, and an HTTP call to a node that is starting were `REFUSED` too, though another node may know better.
- **Fix.** [All four are `UNKNOWN`](../../internal/serve/auth/keyring.go), as a suspended keyring's answer already was. Every client leaves on that, released ones too, and HTTP gives 503. The config database sends etcd's clients to another replica in the same cases.
- **Rejected.** To have clients leave after some number of refusals would take a change in each language, and would move whole fleets during an overload.
- **Tests.** `TestARefusalThatMayBeOneNodesIgnoranceIsUnknown`, in `internal/serve/auth`, and `TestANodeThatIsStartingSendsCallersElsewhere`, in `internal/serve/httpapi`. The conformance suite already has each client leave on `UNKNOWN`.
- **Cost.** While all nodes say so, as between a restore and `access confirm`, clients go round the nodes at the pace of an outage. A call that gives up then has an unknown outcome, though nothing was done.
