# Retirements beside a ring's last copies, attacked

The scenarios ran in the simulator, on five nodes under the `fast` rule. The subject was [the holder that retired with the last copy](../bugs/holder-retires-with-last-copy.md), and the rest of its kind.

| Tried | Result |
|---|---|
| A retiring holder, after a restore whose manifests do not name the segment | Held. The last entry was in the operator's file |
| The holder dies after the accepted loss, before its ring is copied | Held. Its retirement waits for a second `accept-loss`, and now says so |
| A holder returns after a loss, and is retired at once | **Broke**, and [is fixed](../bugs/holder-retires-before-setting-aside.md) |
| A swap, and then all three replicas lose their last write | The ring forgets the only copy. The chain has the segment's end, so the loss is detected. The guarantees said "no entry is lost", and now add "unnoticed" |
| A disk 5 or 15 ms late under 6 MB a second, also with a hiccup of the other two every second | The log [left it](../busy-copies.md) after 3.2 s. A late link was not tried |

## A slow join, not explained

The commands of `docs/restore.md` failed in one of five runs on real processes, on three cores that also ran seeds, a build and another cluster. After the restore with `--store-lost`, two new machines were admitted just before two of the three voters were vouched for, and so restarted.
Both new nodes became ready only about 16 s after those restarts, at the same instant. `node retire --wait` then gave up after 30 s, since the metadata store was still changing its members.
In the other four runs the new nodes were ready before the restarts. Only the ends of the logs were kept, so the step at which they waited is not known.
