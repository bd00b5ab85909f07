# On starved machines, a follower that is behind gets less than the log's rate

Found by the recorder, a broken promise (B15). **Open.** No entry is lost or wrong. It is the symptom of [reader-never-catches-up](reader-never-catches-up.md) again.

- **How it showed.** In `catch-up`, seed 1502, two followers got 4.6 and 5.0 MiB a second of a log that grew by 8.4. In `blackout`, seed 1503, the follower that trimming waits for fell behind,
  the disks filled, and appends waited for up to 93 s. That the two have one cause is a guess. [The runs](../runs/pooled-path-attacked.md) shared their cores with other tests.
- **Suspected cause.** Since [catch-up-slows-appends](catch-up-slows-appends.md) was fixed, claims have a limit of their own, which falls while frames queue. A starved machine's delays come in bursts, and a probe takes the gaps for a queue that has drained.
  The limit also falls to zero whenever appends queue for 400 ms. Nobody has traced which of the two matters. `110b5a70` broke the same promise in four runs of five, so there may be an older cause too.
- **Tried.** Each ran once, with the same seed, so the differences may be chance.

  | The claims' limit | Load | B15 |
  |---|---|---|
  | As it is | 16 to 79 | Both followers fell behind |
  | None, even while appends starve | 135 to 114 | Held. This would bring back the slow appends on full links |
  | With a floor of about one follower's need | 37 to 51 | One fell behind, at 6.3 MiB a second. In the simulator appends took up to 150 ms beside twelve followers, and had taken 99 |

- **Tests.** `TestAReplicaMeetsOneClaimThoughDelaysComeInBursts`, in `headroom`, is marked. It shows only a part: a claim gets 84% of its rate, and the floor made it pass. A fix must also hold the recorder's `catch-up`.
