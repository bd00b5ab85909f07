# Clients never returned to a restarted node, so each fault overfilled the others

Found by a model that killed several sequencers in one run, a slowdown. **Fixed.** Nothing was lost.

- **How it showed.** Under 60,000 clients, the nodes that had not failed went from 13,400 open files to 18,200 in six faults, where they take no more spares. In one run the third kill had appends wait 8.4 s.
- **Cause.** A client moved only when it lost a node.
- **Fix.** The Go clients of a large fleet [go back](../going-back.md), which has the options, the figures and the cost. The other clients, which were not run in such numbers, do not.
- **Tests.** `TestAClientOfALargeFleetGoesBackToItsNode` and the others of `home_test.go`, in `client`.
