# Of two `log policy` commands at once, one undoes the other

Found by a tester of the operator's tools, a loss. **Fixed.**

- **How it showed.** `log policy --retain-age 0` and `log policy --cursor-age 2h` ran together, and both succeeded. In 10 of 20 rounds one change was gone.
  In 2 of them that brought back the retention which had just been lifted, so the log would have gone on being trimmed.
- **Cause.** The command read the policy, changed its part, and wrote all of it. The revision that makes a change `STALE` was taken after the read, and a stale change was sent again as it was.
- **Fix.** `Log.EditPolicy` takes the revision first, and reads and edits the policy anew for each attempt. The command uses it.
- **Tests.** `TestPolicyCommandsAtOnceAllTakeEffect` and `TestAnEditOfAPolicyBringsNoLiftedRetentionBack`, in `test/e2e`.
- **Cost.** One more read for each change.
