# The fourth copy, attacked

A model that had not written [the rule](../fourth-copy.md) read it, and attacked it on real processes and in the simulator. Most runs had no memos, which would hide a fault of the rule.

## What held

| Attack | Result |
|---|---|
| 32 forced cases on real processes. Two appends commit while no replica's counter changes. Then counters, segments' files or rings go back, a ring is removed or damaged, and nodes reboot or stay off. They include `striped`, five replicas, a witness node and four restores | Each served with both entries, or waited, but for two that lost them. In those, three or four copies went back and every node failed at once, as the guarantees list |
| Recorded clients at 1,500 to 3,000 appends a second, with swaps, kills, pauses, cuts, empty and older disks, retirements, lost zones, and power cuts that tear writes | No loss or wrong answer. Any four of five nodes resumed by themselves |
| A holder that is killed, frozen, cut off, wiped, retired or robbed of its ring, and then a power cut after which a replica stays off | The same |
| A rolling upgrade from 0.2.1 under load, from either of its rules, with one step back, the confirmation and a power cut | The same |

A full ring was left to the simulator's scenarios.

## What broke

- **One lost notice could hide three older disks.** One older replica must not stop a seal, so it takes two exposed or absent ones, and only two replicas sent notices. If one of those is cut from the only listener, the entry is lost though the listener runs and answers. `witnessed` would have the other two replicas' counts. The models lose no notices.
  The first replica now sends notices too, which cost nothing measurable at 1,000 appends a second: a p50 of 1.16, 1.35 and 1.36 ms, against 1.21, 1.46 and 1.38.
  The added frames changed every simulated schedule, and two fixed checks then failed for other causes. In `TestAQuietLogLeavesASequencerWhoseLinkIsLossy` a lull in the losses had cleared the verdict, which now stands until the stalls have halved. Of 60 other seeds 3 still take over that test's 5 s, and at most 5.7, where 4 did.
  Seed 30000018815 reached a replica with one witness retired and another wiped. The guarantees make that wait for an operator, and the simulated one now comes.
- **`status` advised `accept-loss` while the holder had the entries and was only off.** The seal now names the holder: `TestASealThatWaitsForTheHolderSaysSo`.
- **Each saved notice pinned a block of the ring** until its segment ended, so a link that kept breaking could fill the ring. A copy now keeps one: `TestAListenerKeepsOnlyTheLatestNoticeOfACopy`. Idle logs whose notices were saved at different times can still pin one each.
- **Seed 7101066 waited for `node vouch`**, one of 1,500 fresh seeds. On three nodes, one process restarts on an older disk, and the other two lose power. Its memo makes the copy count as damaged and not as older, so the other two need an operator. Nothing is lost, and [it is open](../bugs/memo-takes-older-for-damaged.md).
