# The pooled data path, attacked

A tester who wrote none of it read the new path from the pollers to the disks and the readers, and then ran [the recorder](../../test/recorder/README.md) on fresh seeds.
**No run lost an entry or gave a wrong answer, and no node ended by itself. Three runs of the unchanged system broke promises of service**, on cores that other tests shared.

## By reading

[Credit could be lost for good](../bugs/reserved-credit-is-lost.md), and [an eviction could be dropped](../bugs/eviction-before-adoption.md). Both are fixed.
The reading found no buffer that is used after its release, no late reply that reaches a reused call, no order that reaches another connection's descriptor, no way from an uncommitted batch to a reader, and no share that skips or repeats.

## Rude streams

`TestStreamsThatEndRudelyOrAreRevokedHarmNoOther` resets, garbles, pads and revokes about 2,000 TLS streams beside followers, swaps and frozen sequencers. It passed once under the race detector,
and twice with buffers that were both poisoned and reused. It caught a planted stream that ignored its token's revocation.
It missed a planted early release, since it counted progress in bytes sent. It now counts acknowledged entries. With that, the planted run neither passed nor failed within the 100 s that it was given.

## The recorder

"Poisoned" nodes were built to fill each released buffer, and still reuse it. The recorder asks for eight idle cores, and never had them. The load is that of all 32.

| Commit | Scenario | Seed | Load | Faults | Swaps | Entries | Result |
|---|---|---|---|---|---|---|---|
| 6fa11611 | `mixed`, TLS, poisoned | 1501 | 91 | 34 | 149 | 952,037 | Held. One append waited 25 s through a series of faults |
| e27094c7 | `catch-up` | 1502 | 16 to 79 | 1 | 67 | 733,866 | **Broke B15.** [Open](../bugs/claims-starve-on-busy-machines.md) |
| e27094c7 | `blackout` | 1503 | 79 to 135 | 3 | 41 | 2,386,463 | **Broke B9, B14, G14, A10 and C1.** Trimming waits for the reader that audits the log. It fell behind and the disks filled, so appends waited up to 93 s, and some were never answered. Perhaps the same bug. A10 was two silences of about 5 s, not traced |
| e27094c7 | `calm`, TLS, poisoned | 1504 | 114 | 0 | 325 | 641,045 | **Broke B12, G14 and M2.** 20 appends waited up to 11.4 s. Those that the report shows were sent as 2,000 clients first connected. The recorder itself was kept from running for 3.5 s. Not traced |
| 94f07e66 | `strangers` | 1505 | 49 to 52 | 4 | 163 | 262,023 | Held |

Two experiments with `catch-up` are on the bug's page. The floor that lost is commit `607e4e0f`. A `blackout` with it was stopped unfinished.

## What was not checked

- Every other scenario, and the recorder's self-test. They include `overload`, `disks`, `limping` and `restores`.
- Shares across an accepted loss, and the limit of descriptors, were only read.
- The recorder has no line for [the later promises](../../test/promises/README.md), P1 to P13, and never asks for the `witnessed` rule or a drain.

## After the last fixes

Seven scenarios ran once each at `e55556dd`, three at a time, beside one busy test. No promise of safety broke.

| Scenario | Seed | Result |
|---|---|---|
| `catch-up` | 1502 | **Broke B15.** The followers read 5.0 and 6.6 MiB/s of a log that grew by 8.3 |
| `overload` | 1511 | **Broke G20.** Appends were neither answered nor refused for up to 41 s. The backlog did go |
| `blackout`, `calm` with TLS, `limping`, `disks`, `restores` | 1503, 1504, 1512 to 1514 | Held |
