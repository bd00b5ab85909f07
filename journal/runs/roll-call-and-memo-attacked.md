# The roll call and the memo's verdict, attacked

## The roll call

Real nodes ran in network namespaces, with two writers. Each case ran once, with a log's open segment on three nodes beyond a cut. `accept-loss` was asked with and without `--yes`.

| Store | Cut | Result |
|---|---|---|
| Own etcd | The asker is on the side with two of five nodes | It fails, since no majority confirms the store. All 850 appends were read back |
| Own etcd | The asker is on the side with four of seven | The roll call refuses. All 801 were read back |
| Embedded | The replicas reach one member, which the asker does not | The roll call refuses. All 783 were read back |
| Embedded | The replicas reach no other node | The loss is accepted, while they go on acknowledging. After the cut, `given-up save` had all 1,934 entries from before the gap |

The last is the ordinary partition with the embedded store, and no rule can tell it from a death. The manual now says so.

## A copy that is short only of its memo

In the simulator, two of three replicas had an entry. One got each of seven kinds of older or damaged disk, and then a restart, a power cut or more damage. The other was away, rebooted, emptied, damaged or rolled back.
That made 420 cases with memos and 420 without, each with up to three seeds.

- No seal ended before the entry unless both disks had lost their last write in a way that looks like a rollback. The guarantees exclude that.
- With memos, 55 such cases end early, and 9 do if the copy counts as damaged, as it did before. Without memos 76 do. That is the price of [needing no operator](../bugs/memo-takes-older-for-damaged.md) for one older disk.
- Nine of the 55 wait if there is no memo. In each, bits flip after the copy has been judged, and probably its sidecar hides that from the seal.
- The mark of an older copy also outlasted damage that a read or a scrub had found. That is fixed. The cases were not run again.

The change was then taken back, with that fix, so such a copy counts as damaged.

## Also

Seed 245 showed [a third way to a false second history](../bugs/namesake-stops-restore.md). A holder's rescue of its ring was only read, and run in the simulator.
