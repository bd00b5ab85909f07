# A restore carried out a retirement that had been canceled

Found by a tester of the operator's tools, a broken promise. **Fixed.**

- **How it showed.** A backup was taken while a node was retiring, and the retirement was then canceled. After a restore the node retired for good, unasked.
- **Cause.** The backup's record of the node was restored as it was.
- **Fix.** A node that was retiring is restored as serving, which is what the guarantees already said.
- **Tests.** `TestARestoreForgetsARetirementThatWasUnderWay`, in `internal/meta/metastore`.
- **Attack.** Live and dead nodes that finished retiring after the backup. Nothing was found.
- **Cost.** None.
