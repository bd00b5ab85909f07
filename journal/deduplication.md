# A deduplication table that is bounded and loses no answer

- **Question.** How can the table be bounded if no client may lose an answer to another's load?
- **Answer.** It forgets only by time, and refuses appends when it is short of room. A pipeline's stop is one number for each writer.
- **Status.** It stands.
- **Commits.** `7dd0c26`. The old table is in `7b2e298`.

## The problem

The old table was bounded by eviction, and each eviction was a wrong or useless answer for somebody else.

| Seen from outside | Cause |
|---|---|
| Appends in flight came back `ALREADY_LANDED`, with no position | One allowance of answers for all writers, taken from the idlest |
| A named writer landed twice after 65,536 other names | Eviction by count, of writers without an epoch |
| After ten idle minutes, 28 of 300 plain appends failed for good during a swap | A forgotten writer whose first attempt is unresolved cannot be told that it did not land |
| Three million writers in the table | An epoch was a tail, so nobody could be forgotten while the tail stood still |
| A hole in a pipelined write-ahead log | A stream went on after a failed condition |

## What was chosen, and over what

**Time, from ticks.** The window must hold whatever the clocks say. The old clock was the highest time of day in any batch, so a sequencer that was an hour behind
stopped all forgetting for an hour, which with backpressure would be an outage. Now the sequencer writes the interval since its last tick, from its monotonic clock.
Ticks every 100 ms were the first try. The simulator's seed 169 stuck with them: refused appends filled small segments in less than that, so no tick was ever written,
and the table never emptied. A tick now goes with any batch that is a millisecond after the last. A later seed stalled a batch for longer than the window, and its writer was forgotten as it committed. So a tick also gives the longest recent commit, by which the window is extended.

**An epoch is an age, not a tail.** The age also counts records without entries. A tail is still a safe epoch, only an older one.

**Quotas by dynamic threshold.** A fixed quota for each principal bounds nothing when there are 60,000 principals, and suits nobody when there is one. As in a switch's shared buffer,
an account may grow while it holds less than three times what is free. That alone was not enough: each greedy account took three quarters of what the last had left, and a test with five of them on a
1 MiB table refused a newcomer. So the last eighth is reserved for small accounts. Uncommitted records count against their principal too, since a burst in one batch otherwise took the reserve.

**Settled answers of named writers are not protected in the same way.** 60,000 named writers at peak would hold 245 million of them, so refusing their appends is not an option. They are capped by one depth for all,
which halves when the total is too large. The writers that keep most lose first.

**An idle client renews its epoch first.** The alternative was to treat `EXPIRED` as "did not land" if the first attempt was recent. That rests safety on the client's clock. Renewing rests only liveness on it, and costs
a round trip after five idle minutes, which the failed attempt used to cost anyway.

**A stopped append uses no sequence number and writes no record.** If it used one, the tokens of a named writer would depend on how many appends happened to be in flight, and a replay would get `TOKEN_REUSED`.
So the table keeps the number of the last failure, each record says where its pipeline started, and the client can fail everything behind a failure without waiting.

**The client's writer stays stopped until its caller has waited.** Resuming when the callback runs would leave a race with a producer that has not yet looked at the callback's result.

**A generation is named in the batch.** Deriving it from the writer's epoch needed no new field, but a deposed leader that opens a new writer, or whose epoch is renewed, would then join the new generation with its old fence.

## What the checks found on the way

The new random stream exposed a livelock that was there before. On a saturated link, a segment that stalled was replaced, and its successor sent another window of batches behind the old ones, so it stalled too: 159 segments in the
simulator, with nothing committed. A segment whose predecessor is empty now commits its checkpoint before it sends anything else, as TCP starts slowly after a timeout.

## What a review found

Someone who had not written the code then attacked it. Each row has a test that failed first.

| Fault | Fix |
|---|---|
| Once the log had forgotten any writer, one append with the highest sequence number wrapped the writer's count to zero. No sequencer could restore the next checkpoint | A stranger may go on with its numbering only from the lower half of the range |
| A writer that was refused for a whole window was then `EXPIRED`, though nothing had landed | A refusal from the table takes the attempt back, so the writer can renew its epoch |
| A full table takes one batch at a time, and the client sent its whole queue for each: 45,150 batches to land 300 | After a refusal one batch is in flight, and each answer allows one more |
| If a tail check took half of the window, the writer renewed its epoch for ever and sent nothing | An identity's first request goes in any case. At first every stream's did, so a Go writer that had waited long for a connection sent under an epoch that was about to expire |
| `Log.Append` sent a batch that had landed in a deleted log on to the next log of the name | The node says whether the batch can have reached the old log, and the client fails those that can with `UNKNOWN` |
| A replica's proposals could go on to a later log of the name, which is another database | `client.OnlyLog` |
| After an accepted loss, an epoch may be beyond the log's age. `Log.Append` kept it, and failed with `INVALID` for good | Any failure that uses no token makes an unnamed writer take a new identity |
| A named writer that was turned away once, as by an expired access token, was `OUT_OF_SEQUENCE` for good | A batch that cannot have landed leaves its token free |
| An `Append` that failed with `TOO_LARGE` restarted a pipeline whose failure the caller had not seen | Only an answer or `STOPPED` restarts it |

A node that has not yet heard of a deletion cannot say that a batch did not reach the old log, so the first append after a log is made again may be `UNKNOWN`.

## Why the Go client does not run in the simulator

The simulator runs code that waits only through the loop, on one thread and a virtual clock. The client is goroutines, mutexes, timers and gRPC by design, since it lives in other people's programs, and `testing/synctest` gives a virtual clock but
no seeded order of goroutines, so a seed would not replay. The simulator therefore has a small writer of its own, which exercises the table's rules. The shipped client's writer runs under faults in `verify`, which checks its pipelines by the same checker.

## Who stays beyond the window, and who may grow

- Nobody outstays the window in a table of only 64 KiB.
- Named writers and keys stay while together they take under an eighth of the table, and the node has the memory.
- Other writers, whose names begin with `random/` and who always have an epoch, stay until the table is half full. That is about 190,000 of them by default. They also go once they take a quarter of the log's share of the node's memory for tables.
- A principal may grow while it holds less than three times what is free. Its named writers and keys are counted apart from its other writers. The reserved eighth is for principals that hold under 16 KiB.
- It takes three principals to fill a log's 52 MiB of fingerprints. All logs of the cluster get a quarter of a node's `--memory` for them, and each log at least an equal share.
