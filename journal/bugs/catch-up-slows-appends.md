# Followers that are far behind delay the appends on a full link by a third of a second

Found in a review of a test, a slowdown. **Fixed.** It came with the fix of [reader-never-catches-up](reader-never-catches-up.md). Nothing is lost, and the log was not handed over.

- **How it showed.** `TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeave` allows an append 200 ms beside twelve such followers, on links that carry the log three times. It passed with its own seed by luck, until an unrelated change of timing.
  The table has the worst append from 2 s to 5 s after the followers began, over eight seeds. The test is not too tight: `66ff66f` met it every time, with room to spare.

  | The followers read | At `66ff66f` | At `110b5a70` | Seeds over 200 ms there |
  |---|---|---|---|
  | By one stream | 30 to 52 ms | 168 to 332 ms | 5 of 8 |
  | By stripes | 28 to 76 ms | 21 to 215 ms | 1 of 8 |

- **Cause.** Each such follower has a claim to 1.5 times the log's rate, and so has each node that fetches for one. A replica may then owe more than its link carries. Up to eight claims at a node are met until the appends queue for 400 ms,
  since a node cannot tell a shorter queue from the delays of a busy machine.
- **Tried.** Suspending the claims at 100 ms met the limit with six seeds, though a later append took 332 ms. Passing over a claim only while the appends queue for over 30 ms left appends of 252 ms.
  Both brought the old bug back in the simulator, the first with delays of about 50 ms and the second with 100: a lone follower fell further behind. That is worse, so neither was kept.
- **A second cause.** A trace showed the appends' queue jump from 8 to 287 ms within 50 ms. A node asks for spans of up to 1 MiB, sized by its own link and not the replica's, and each filled the replica's link for 85 ms.
- **Fix of that.** On a limited link, a replica answers a claim with only what the claim earns in 25 ms (`Limiter.PortionFor`). The reader asks again for the rest. A log of over about 30 MB/s is read as before.

  | Over twelve seeds | By one stream | By stripes |
  |---|---|---|
  | Claims pause for 250 ms when the appends queue for 30, and again only if that drained the queue | Most seeds over 200 ms, and up to 299 | Not reached by those seeds |
  | **Shorter answers** | 102 to 139 ms | 10 to 200 ms, one seed over |
  | Both | 100 to 151 ms | 45 to 261 ms |

  The pause gained nothing, since the readers made up for it in one burst, so it was not kept.
- **What remained.** Appends still took over 300 ms as the followers began, and about 200 beside followers that read by stripes. A trace of each node's limiter showed four causes.
  History began at 32 MiB/s on links of 12, and the appends took 100 to 250 ms to report the queue. The first reads were of 1 MiB, since the limit was still infinite. A replica sent these readers 1.25 times the log from the followers' share, whatever the queue.
  And claims were met until the appends queued for 400 ms.
- **Fix.** A follower that is over a second behind is limited as history is, which now starts from one share and rises by 15% in each 25 ms. Claims have a limit of their own, which falls for a queue that is 20 ms longer than the *noise*.
  A node learns the noise by trying: it is the queue that stays when claims and history have had next to nothing for a while. That replaces the three rules that suspended claims by their number and age.

  | The worst append from the followers' start, over four seeds of each kind | |
  |---|---|
  | The claims' own limit alone | 173 to 325 ms. The nodes took their own bursts for noise |
  | With the slower start, small first reads, no followers' share, and no probe while history is busy | **45 to 99 ms** |

  On a machine with noise, four followers then kept the claims' limit hovering just too high for a probe. So a limit that keeps falling is now held down until the noise is known.
- **A second bug.** All the followers that one node fetched for shared one claim at a replica, and so did all the reads of one connection at its node. So one caught up while the others fell further behind.
  Each read now has a claim, in proportion to its share of the stripes, and a node claims their sum.
- **A third round.** Four more bytes in each record moved two seeds to 203 ms. A trace showed two causes. The claims' limit rose to twice what was met, and readers in arrears then took it all at once.
  And a relay that was demoted for its full link was told a queue of −130 ms, so it raised its limit. The limit now rises to 1.25 times, and such a figure is passed over.

  | The worst append of each of 80 runs, from 20 seeds | Median | Third worst | Worst |
  |---|--:|--:|--:|
  | Before | 90 | 166 | 203 |
  | Negative queues passed over | 84 | 158 | 215 |
  | The lower ceiling | 79 | 147 | 191 |
  | **Both** | 76 | 118 | 160 |

  That slowed followers on noisy nodes. The slowest of four had gained 40 to 1,218 entries in 6 s, over eight seeds, and now gained −238 to 1,009. A trace showed that a node forgot its noise within seconds, and then took it for a full link.
  It now remembers the noise four times as long, and they gain 1,008 to 1,264. So once a machine has become quiet, the appends may wait behind claims for that much longer.

- **Tests.** `TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeaveFromTheirStart` and `TestFollowersAtOneNodeAllCatchUpThoughRoundTripsVary`, in `test/sim`, and `TestClaimsFillALinkWithoutMakingALongQueue`, in `headroom`.
