# A deleted standby's copier deletes the next standby's cursor

Found by a model testing the copies, a loss. **Fixed.**

- **How it showed.** A drill promoted a standby, deleted it and made another of that name. A copier of the first had been frozen. It woke, found its target gone, and deleted the cursor, so the source was trimmed past the new standby.
- **Cause.** The cursor was named for the target's cluster and name.
- **Fix.** Its name now has the target's log ID too. A copier removes it for a deletion only if the same cluster says that this log is gone.
- **Tests.** `TestADeletedStandbysCopierLeavesTheNextStandbysCursor`, in `test/e2e`.
- **Cost.** A standby that is deleted while no copier runs leaves its cursor, even if another takes its name. So does one whose cluster is restored, since a rehearsal looks the same. The next copier names that cursor in a warning.
