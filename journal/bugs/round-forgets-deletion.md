# A later round of a restore enables a log that an earlier round found deleted

Found by the simulator, a wrong answer. **Fixed.**

- **How it showed.** A restore disabled a deleted log. Another node then rebuilt it before it had heard from the disks that recorded the deletion, and stored a chain that could be read. No entry was lost.
- **Cause.** A round replaces the stored chain if it has heard from any new node, and it judged a deletion only by the manifests that it had itself.
- **Fix.** The stored chain's verdict stands until a later segment is found, or an operator confirms the log.
- **Tests.** `TestARoundThatDoesNotHearOfADeletionKeepsTheLogDisabled`, in `test/sim`. `TestSeeds` showed it at `98251ac3`, with `-seed 8300093 -restores 2`.
