# With access control, a client stays at a node that is cut off or retired

Found by a model testing retirements, a stall. **Fixed.**

- **How it showed.** One node of five was cut off, or was retired and still ran. About one command in five then failed at its timeout with "ask another", though it had four healthy endpoints.
- **Cause.** Such a node takes no access token, since it would not hear of a revocation. It said so with `REFUSED`, and a client stays at a node that refuses, as it should in an overload.
- **Fix.** [The node](../../internal/serve/auth/keyring.go) says `UNKNOWN`, on which every client moves, also one of 0.2.0.
- **Cost.** A caller that finds no other node is told that its append's outcome is unknown, though it did not land.
- **Test.** `TestTheLastNodeAndItsDatabaseTakeNoAccessTokenUntilTheOthersAreBack`, in `test/e2e`, checks the code.
