# Relays, the longer patience and contended machines, attacked

A model that had not written [these changes](../cut-to-commit.md) read them, and recorded what clients sent and got on five real nodes. Each node had a network namespace, and its data was in memory.
Most runs had three shared cores, so their waits say little. No run lost an entry or gave a wrong answer.

| Run, under `fast` | Load | Result |
|---|---|---|
| Kills, pauses, cuts, resets, and empty and older disks, among swaps | 17,000 to 40,000 a second of 1 KB, on links of 400 to 1,000 Mbit/s. The sequencer sent each byte once or twice | Held in three runs: 7.0 million entries |
| All are killed and reboot. A replica and the holder have older disks, and a third copy starts late | 20,000, relayed | Held three times. Only tens of entries were at stake each time |
| The same, with two replicas' disks older | 20,000, relayed | The log waits for an operator, as it did at `ce09cfc3` |
| Power cuts that drop unsynced writes | 18,000, relayed | Held through six cuts on twelve cores. On three cores that a second cluster shared, the record held, but the log stayed overloaded after its one cut, which failed the run |
| Steal time, from a false `/proc/stat`, with pauses and a kill | 15,000 | The log left its sequencer, a replica and its holder in turn, and stayed when all had it |
| An upgrade from 0.2.1, with frozen sequencers | 18,000 and 20,000 | Held twice, once with the confirmation |
| The recorder's `limping` and `quotas`, 30 s of `verify`, and 150 new seeds of the simulator | | Held |

**One regression was found, by reading.** The longer patience follows the members' *longest* recent wait for a processor, so rare hiccups keep it near 20 ms.
A copy that was 15 ms late on every batch then held every append, and was never replaced. `TestHiccupsOfAllTheMembersDoNotExcuseOneThatLimps` has that case. What the fix costs on starved machines was not measured.

**Compression had eased two workloads.** The entries of `verify` overlap, and zlib shrinks such batches 4 to 11 times. It now compresses a quarter of its swaps, and no log at first.
The recorder no longer compresses in `no-space`, nor in `quotas`, whose check counts plain bytes.

Not tried: real disks, TLS, crowds of clients under a relayed load, and the time to leave a lossy or silent node beside that of the earlier build.
