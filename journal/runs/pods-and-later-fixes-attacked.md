# The fixes for Kubernetes, and the testers' own fixes, attacked

A model that wrote none of these changes read them, and ran them on real processes in network namespaces, on a busy machine.
It recorded what clients sent and got back. No acknowledged entry was lost, repeated or misplaced.

| Promise | Attack | Result |
|---|---|---|
| Members start without the certificates' files | The files were deleted on five pods, and a log on `etcd` was made | Held |
| A founding cluster becomes ready, and a dead pod leaves the others so | A kill, a restart beside the dead pod, and a kill of all five, under 4,228 appends | Held |
| A pod returns under a new name, and the retired machine stays out | An initial member was retired. Its key was tried at every node, and its old disk was started | Held |
| Clients work whatever they call the nodes | One balancer, two, forwarded ports, and a mixture. Each wrote 120 MB and read it four times, through kills and pauses, with two of five nodes on 0.2.1 | Held. A light client kept two connections |
| `status --wait` ends once members have compared their logs | 28 restarts of random groups in idle clusters of three and five | Held, after 7.4 s at most |
| A refused upgrade leaves nothing that 0.2.1 cannot read | A refusal in a half upgraded cluster, which went back and then forward | Held |
| Nodes may get new addresses | One, two or all moved, also beside dead nodes, under appends and tail checks | Held. Two that move beside a dead one wait for `node vouch` |

Reading found two faults, and a test showed each:

- `log promote` [stopped a source that had no room for its cursor](../bugs/promotion-leaves-source-writable.md), and then failed.
- A client with [two endpoints for one node](../bugs/endpoints-spelled-differently.md) kept no useful spare.

The seeds of tokens, inherited fences, the order of restores, stopped databases and repair's read on `etcd` were only read. No kubelet was run.
