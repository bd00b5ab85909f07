# The headline, before and after the losses were ended

**The question.** Did the fixes of restores, archives and accepted losses slow the main job? Readers now carry a segment's ID, and handovers wait for slots. No change between these builds aimed at speed.

**The answer.** No cost shows in the calm p99 or in the nodes' CPU. Both builds saturate the machine, so the time that a kill's backlog takes varies too much to compare.
A killed sequencer was cheaper in these runs, and another killed node dearer.

The builds ran by turns on one otherwise idle virtual machine of 32 cores: nine nodes, 60,000 TLS clients, twelve readers, and 150,000 appends a second of 1 KB.

    bin/benchmarks -secure -scale 0.5 -phases calm,swap,kill headline

| Three runs each, in ms | `110b5a70` | `80f365ec` |
|---|---|---|
| Calm: p50 | *5,177*, 214, 89 | 143, 97, 92 |
| Calm: p99 | *14,287*, 651, 253 | 401, 259, 274 |
| The readers' p99 lag | *14,418*, 1,688, 487 | 1,024, 573, 532 |
| The worst append when the sequencer is killed | *28,238*, 3,808, 3,757 | 3,620, 1,383, 1,384 |
| The worst append when another node is killed | *30,552*, 3,157, 1,825 | 9,215, 4,163, 4,476 |
| The nodes' CPU for an append, in µs | *147*, 115, 112 | 112, 114, 114 |
| Handovers that nobody asked for | *3*, 1, 0 | 0, 0, 1 |

In the run in italics, the host kept the cores waiting for 73 s, against 4 s at most in the others. No run found a violation, and every append was acknowledged and read back.
