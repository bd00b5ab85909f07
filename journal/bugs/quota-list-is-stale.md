# A node that is cut off gives an old list of quotas

Found by a model recording requests under faults, a wrong answer. **Fixed.**

- **How it showed.** Twelve seconds into a cut, `quota list` at that node showed a limit that had been changed, and lacked a new quota.
- **Cause.** `ListQuotas` ignored a failure to read the store.
- **Fix.** It fails instead. The listings of logs, chains, tokens, progress and given-up copies already did.
- **Tests.** `TestANodeThatIsCutOffFromTheStoreListsNoOldQuotas`, in `test/e2e`.
- **Cost.** Quotas cannot be listed while the store is down, though they hold.
