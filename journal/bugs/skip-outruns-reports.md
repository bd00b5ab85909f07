# `db skip` takes away a write that was acknowledged moments ago

Found by a tester, a loss. **Fixed.**

- **How it showed.** Under load, `db skip --yes` with the position of a transaction that had just been answered was not refused. If only plain writes follow such an entry, the replicas ask nothing either.
- **Cause.** The command went by the replicas' reports, which lag by up to `--check-every`.
- **Fix.** It calls a check first, and listens for three seconds. A replica that was killed before it reported needed [another fix](skip-of-a-dead-replicas-write.md).
- **Tests.** `TestAWriteThatNoReportCoversYetCannotBeSkipped`, in `test/e2e`.
- **Cost.** The command takes three seconds longer, and appends a check even without `--yes`.
