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
- `examples/leader` stops at `LOST`, with the same code as in `110b5a70`, and no document promises more. That is right, since a leader that read on could issue an invoice number twice. Its comment now says so.

## A second reading

Another model, which had written neither the code nor those fixes, took up what the first had left. Each find was reproduced by a test before its fix: the first four on simulated nodes with real directories as archives.

| Suspicion | Result |
|---|---|
| A replaced copy that returns before `accept-loss` is deleted | [Real](../bugs/replaced-copy-was-the-last.md), for an archive too, and fixed |
| Mending a cut archive overwrites what was given up | [Real](../bugs/mending-overwrites-given-up.md) in both formats, and fixed |
| `accept-loss` reports a gap that is never made | [Real](../bugs/loss-that-is-not-made.md), and the answer is fixed |
| The dry run hides that an archive is out of reach | [Real](../bugs/dry-run-hides-unreachable-archive.md), and fixed |
| A proxy's web page passes for a damaged object | [Real](../bugs/web-page-is-empty-listing.md), and fixed |
| An archive that is a file gives the same error sixteen times | Real, and fixed |

It found no changed test that was less strict than before.

### Mixed builds

Seven real nodes of `110b5a70` ran, of which four were then upgraded. There was no load.

| Attack | Result |
|---|---|
| Twelve trims, among swaps to sequencers of both builds. A reader at the trim point asked every node | No reader was wrongly told of a fork. The old build ignores the head's `dropped`, and leaves it out when it writes the head, so it is never stale. In six of the twelve rounds no node noticed a false claim |
| Four logs lost their open segments. Each build answered two `accept-loss` commands, and the three nodes returned | The upgraded nodes set aside the copies of the two losses that an upgraded node had accepted, and those could be listed, saved and purged. Nothing of the other two was set aside, and nothing on the old node |
| A deposed leader appended after the gap, and after each of three swaps | It stayed out under sequencers of both builds if an upgraded node was the first after the gap. It was let in when an old node was, as in `110b5a70` |

So both promises hold only once every node is upgraded, as the changelog says. Real buckets and slow archives were not tried.
