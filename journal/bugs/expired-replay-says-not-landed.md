# A replay that has expired is told that its batches did not land

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** A named writer restarted after the log had forgotten its name. In Rust `may_have_landed()` was false for a batch that the earlier run had landed, so the program sent it again without a token. Go and Python passed on the same flag, and all three said `STOPPED` of the next batch.
- **Cause.** The node's flag speaks for one attempt. The clients counted only their own attempts, and not those of an earlier run.
- **Fix.** A named writer clears the flag, and fails the batches behind an expired one with `EXPIRED` too. In Rust, `may_have_landed()` is also true if a replay is turned away, as for its access token. Go and Python have no such predicate, and their errors' documents now say what a replay cannot know.
- **Tests.** The conformance case `expiry/replay`, and `access_tokens_open_what_they_grant_and_can_be_replaced` in Rust.
- **Cost.** A named writer's first run cannot be told from a replay, so it gets the same cautious answers.
