# A swap to `etcd` raises a log to more replicas than there are nodes

Found by a model testing the core, a missing refusal. **Fixed.**

- **How it showed.** On three nodes, `swap --to etcd --replicas 5` succeeded. `status --wait` and later swaps then failed.
- **Cause.** Only the placing of copies checked the number, and that protocol places none.
- **Fix.** The swap is refused.
- **Test.** `TestASlipSaysWhatWouldBeLostAndChangesNothing` in `test/e2e`.
