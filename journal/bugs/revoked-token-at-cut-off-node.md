# A node that is cut off from the metadata store accepts a revoked access token

A4.1, access. **Partly fixed.** Half of the nodes or more that are cut off together still accept it.

- **How it showed.** It was a known limit. A node checks tokens against its mirror of the store, so one that had lost the store accepted a revoked
  token for as long as the cut lasted, and so did a database replica that asked it.
- **Cause.** Only the store's watch brought news of a revocation. A node cannot just refuse everyone when it loses the store, since appends must go on
  while that is down for everybody.
- **Fix.** Every 2 s each node compares its list of revoked tokens with the others', and withdraws those that it had not heard of, which cuts their streams. It then sends database replicas to another node.
  A node that hears neither from the store nor from half of the nodes for four rounds refuses every token, and so does a replica that no node has answered for 10 s.
  A larger group must go on, since it cannot tell its state from a store that is down for everybody. So `access revoke` succeeds only once a majority have the revocation, and any half includes one of those.
  Those seconds cannot be zero: a node would have to ask the others at each call.
- **Tests.** `TestANodeThatIsCutOffFromTheStoreHearsOfARevocationFromAnother`, `TestANodeThatReachesNobodyStopsAcceptingARevokedToken` and `TestMostNodesGoOnWithoutTheStoreAndARevocationWaitsForThem`, in `internal/meta/metastore`.
  The second used to sleep for as long as its test loop allows, and so could never pass. It now allows 12 s, and cuts off reads too.
  `TestANodeThatIsCutOffFromTheStoreRefusesARevokedToken` and `TestTheLastNodeAndItsDatabaseTakeNoAccessTokenUntilTheOthersAreBack`, in `test/e2e`.
- **Cost.** A protocol: one more call between nodes, to each other node every 2 s, with access control only. With the store and most nodes down, the rest answer no call with a token, not even for `status` or metrics.
  A node's certificate still works. A replica that reaches no node serves no serializable reads to a token.
- **Attack.** A tester cut off two nodes of four, and then added a node or retired one. `access revoke` succeeded, while the two still counted themselves as half, and took the token.
  Each node now keeps in its record which nodes it counts, and a revocation waits until no absent node could go on by its own count. That is a new field, and one write by each node when the nodes change.
  `TestARevocationWaitsForHalfOfTheNodesAsTheyCountThem` and `TestARevocationDoesWithoutANodeThatHadHeardOfARetirement`, in `internal/meta/metastore`.
  Retiring all of the absent nodes is the operator's word that they have stopped. Nobody else can tell them from dead ones, and without that word no revocation could succeed again.
- **Attack.** A review found that a node which had lost its disk, and with it the revocation, counted towards that half. One that has not yet read the store now counts only once its disk is vouched for.
  `TestANodeOnAnEmptyDiskIsNoReasonToAcceptTokensAgain`, in `internal/meta/metastore`. The cost: two fields in the call, and with the store down, a node whose only company has restarted and waits for an operator refuses tokens too.
  A node on a new disk that does reach the store counts, though the store forgets a revocation after a minute. That matters only while it reaches no other node that knows of it.
- **What is left.** Such a group sees just what it would if the store and the other nodes were down, and appends are promised to go on then. So no fix keeps both. `access revoke` fails and names the group,
  unless all of it has been retired. `TestHalfOfTheNodesThatAreCutOffTogetherStopAcceptingARevokedToken`, in `internal/meta/metastore`, is marked as expected to fail.
- **The two runs.** Of four nodes, `a`, `b` and `c` are the store's members, and a log's open segment has `b`, `c` and `d`, with `c` as its sequencer. A client appends there with a token.
  In one run `a` and `b` lose power. In the other they are cut off at the same instant, and the token is revoked at `a`. From then on `c`, `d` and the client receive the same bytes in both.
  The appends are promised to go on in the first, so they go on in the second. Leases or a tie-break only choose which of the two promises to break.
  So it is for four of seven nodes, if the other three are a majority of the store, and for any cluster that is cut off from its own etcd but for one node.
