# Losses, archives and forks, attacked

A model that had not written the code read the changes to accepted losses, archives and forks, and then tried them on real processes on one machine.
The archives were directories. The first finds were made on the build of `e0334f67` and the few commits after it, and the figures are from the runs after the fixes.

## The promises

| Promise | Attack | Result |
|---|---|---|
| An accepted loss deletes no copy, even a late one | Eight nodes, and a writer. Three logs lost three replicas, one stripe and two stripes. The answering node was killed during `accept-loss`, the returning nodes were killed as they started, and then the log was deleted | All 23,700 acknowledged entries were in the log or in a saved file |
| The same, for copies that were replaced earlier | A node was away while its segment was archived. A segment moved between two archives | [Broken](../bugs/loss-deletes-earlier-copies.md), and fixed |
| `accept-loss` says what is lost | The first attack, and the loss of all members of the `etcd` protocol | Broken by [a running sequencer](../bugs/loss-of-a-known-end.md) and by [a retry](../bugs/retried-loss-omits-holes.md), and fixed |
| A lost end shuts the old leader out, and lets a new one in | The first attack, whose writer had a fence | Held |
| A reader that is not beyond a fork is never told so | Followers in Go and Python, and an HTTP reader that resumed 2,950 times, on a busy log and an idle one. A rolling upgrade from `110b5a70` with its format 4 archives, 19 swaps, 13 trims, 12 migrations, 9 archivings, 7 kills and a lossless restore | [Broken at an idle log's trim point](../bugs/false-fork-at-trim-point.md). After the fix, each reader got exactly the 258,010 acknowledged entries |
| A reader that is beyond a fork is told so | A position that is lost or trimmed, on simulated nodes only | [Broken](../bugs/gap-hides-fork.md), and fixed as far as the chain has evidence |
| `status` offers no `accept-loss` for what is out of reach | An empty directory in the archive's place | [Broken](../bugs/unmounted-archive-called-lost.md), and fixed |
| A cluster on copied disks deletes nothing from the live archive | The copy deleted the log | Held, and the live cluster objected |
| Each location is a replica | Another segment's part, with and without its index | Held, and the scrub mended it |

## The tests that had been changed

Two were less strict than before. The test of an archive's search read format 4 only as an accepted loss does, and now checks an ordinary reader too.
That reader no longer gets every intact batch behind damage, which is [by design](../archive.md#whose-part-it-is).
The planted bug `any-cluster-deletes-in-an-archive` had come to switch off every check of the owner, and again touches only deletions.

## Seen, and left

- A restore forgets the garbage that was waiting out its notice. If no chain names that archive any more, `take-archives` does not find it, and its objects stay. That costs only space.
- `examples/leader` stops at `LOST` when it reads the log, as it did before. It cannot know which invoice numbers the lost entries had. This is from reading the code.
- A repair rewrites an archive's location at the segment's new length. If a location returns damaged after the segment was cut, that may overwrite given-up batches in the last part. This is from reading the code too.

Buckets, slow archives, and a loss that is accepted while builds are mixed were not tried.
