# A secured replica that is cut off fails calls which the others would take

Found by a model testing the clients, a stall. **Fixed.**

- **How it showed.** From 10 s into the cut of one replica of three, a third of the puts of etcd's Go client failed. If that replica's own access token was revoked, watches ended too. JSON answered a valid token with 401.
- **Cause.** A replica that may have missed a revocation refuses every token. It did so in the nodes' words, on which etcd's client tries no other endpoint.
- **Fix.** Those refusals are now `Unavailable`, for a write in the only words after which that client repeats it, and 503 in JSON. Open streams end likewise when the replica's own token lapses.
- **A regression.** Once the client reported a refusal after an unanswered attempt as `UNKNOWN`, a replica exited when its own token was revoked. It now asks again. `TestEndpoints` showed that, and no release had it.
- **Test.** `TestTheLastNodeAndItsDatabaseTakeNoAccessTokenUntilTheOthersAreBack`, in `test/e2e`.
- **Cost.** The refusal of a write no longer says why. That of a read does.
