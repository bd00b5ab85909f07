# `accept-loss` gives up entries that an earlier archive still has

Found by models testing repair and the operator's tools, a loss. **Fixed.**

- **How it showed.** A segment moved to a second archive, which lost it. The first had all of it for another day, yet reads failed, and `accept-loss` made a gap. A purge within 30 s of the move deleted that last copy.
  The same gap was made if a node of [a stalled move](loss-ignores-archived-copy.md) returned empty: repair gave the move up to refill the node, and then had no source.
- **Cause.** Only the collector read archived garbage, and only once its notice had run out. It deleted fresh garbage unread.
- **Fix.** A repair that cannot read a batch [looks in the segment's archived garbage](../../internal/control/repair/mend.go). `accept-loss` refuses while one such copy is whole, and begins that repair. A purge checks garbage of any age.
- **Cost.** A failing repair lists the archived garbage at each attempt. A purge just after a move reads the moved segments once more.
  An earlier copy that is incomplete, or out of reach, does not stop `accept-loss`. It is set aside when its notice runs out, as before.
- **Tests.** `mend_test.go` and `stalled_move_test.go` in `internal/control/repair`. Two older tests accepted a loss beside such a copy. They now hide it for that moment, and still require that earlier copies are set aside.
