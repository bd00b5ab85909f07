# The guide, followed for 0.3.0

- **Question.** Can a newcomer get from the README to a replicated database and a deployed cluster? Did shortening the manual change what it says?
- **Answer.** Every command worked as written. The two pages on programming left out seven things, and the shorter manual had changed six statements and lost over a dozen limits and reasons.
- **Status.** All that is listed here was mended.
- **Commits.** The guide and the binary were of `58bc72b7`. The longer manual was that of `a9b093f0`.

A model that had read no source code ran the tutorial, the deployment and the everyday procedures, once each. Loopback addresses stood for the machines, and a script for ssh and systemd.
It then wrote a client and a key-value database outside the repository, and ran that as one replica and as three. It did not try `go install`, containers, the other languages or a real systemd.

## Where it stopped

| Stumble | Now |
|---|---|
| The guide never made a log from Go, or reached a secured cluster. `replica.Start` failed with `there is no log` | Both pages say how |
| `Config.Snapshots` was "a bucket or a shared directory", but is a store from `blob.Open`, which refused a plain path | The guide gives both forms of URL |
| A lone replica with `Snapshots` and `Trim` wrote no snapshot, and did not say why | The guide names `SingleReplica` |
| `replicatest.Run` failed a correct machine whose state was small | The reference says that the state must pass 2 MB |
| After `Lead`, a plain `Append` was fenced. The guide also left out the generation | It says both |
| A deadline gave `ErrRefused`, which the guide explained only by overload | It names the deadline |
| The consumer's code used a type that the page did not show | It is shown |
| One kill added two segments, where the tutorial promised one | It says why |
| Retiring a dead node printed that of four voters "those that work are n2", while all four ran | It says which have just answered |
| The procedures showed a check of the zones that only their test needs | That is in comments, and still runs |

## What the shorter manual had changed

| Page | It said | The longer manual had |
|---|---|---|
| Guarantees | A node on a dead disk keeps running | It exits if a read of the embedded etcd's database fails |
| Guarantees | A *restart* of all voters during a change of voters can need an operator | That takes a power cut |
| Guarantees | A restore reuses positions if nothing knows of a later history | An unknown archive is enough too |
| API | A change is `UNKNOWN` *only* if the node cannot tell who made it | A restore or a lapsed access token can also cause that |
| Restore | Intact entries keep their positions after an accepted loss | Only those that were provably committed do |
| Restore | The steps for your own etcd are under "What still needs an operator" | They had moved |

The limits that came back include the thresholds of two findings, the 20 s that a stopping voter waits, and two refusals of the `db` commands.

The manual stayed at about 41,700 words, against an aim of 35,000. Few whole passages repeat another page, so going lower would have cost facts.
