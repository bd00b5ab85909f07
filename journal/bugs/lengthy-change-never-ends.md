# `take-archives` never ends if it takes long

Found by a model testing the operator's tools, a hang. **Fixed.**

- **How it showed.** With a large or slow archive the command failed, whatever its `--timeout`.
- **Cause.** The client cut each attempt short, at first after 4 s and at most after 32 s, and the next began anew. `purge-archives` and `accept-loss` had the same limit.
- **Fix.** An attempt at these three goes on for as long as its node answers probes and is serving. With half of the nodes gone none serves, and attempts at `accept-loss` were still cut short. So the node that is the last resort need only answer. The two commands for archives have a `--timeout` of an hour by default.
- **Tests.** `TestALengthyChangeGoesOnWhileItsNodeServes` and `TestALengthyChangeEndsThoughNoNodeServes`, in `client`.
- **Cost.** Those two commands also wait that long for a cluster that does not answer.
