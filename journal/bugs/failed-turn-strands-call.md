# A client whose attempt at a spare fails stays at a frozen node

Found by a test that failed now and then, a stall. **Fixed.**

- **How it showed.** `TestClientsThatHaveNoSpareYetLeaveASecondLostNodeSoon` failed in 4 runs of 48, and in 2 of 5: one client of 2,000 waited 0.6 to 1.5 s where 90 ms is allowed.
- **Cause.** A client tried a second node for its spare only if an overdue answer had brought its turn forward. If the turn came by itself in the 40 ms before the answer was overdue, and the first node tried was cut off, the client drew a new turn. The wait had begun before that turn opened, so it could not bring it forward.
- **Fix.** The second node is tried whenever a call is waiting as the first attempt fails, however the turn came.
- **Tests.** `TestAClientWhoseTurnFailsWhileItWaitsForAnAnswerTriesAnotherNode` stages that moment, and always failed. The first test is unchanged, and passed 100 runs of 100.
- **Cost.** A busy client whose attempt at a spare fails makes one more at once. One whose overdue call has been answered meanwhile no longer does.
