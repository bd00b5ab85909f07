# A change that was made is reported as `UNAUTHENTICATED`

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** An access token expired while `log delete` was under way. The caller was told only that the token had expired, and the log was gone.
- **Cause.** The node cut the attempt off with `UNKNOWN`. The client tried again, was turned away, and returned that refusal, which speaks only for the last attempt.
- **Fix.** After an attempt that may have made the change, all three clients report `UNAUTHENTICATED` or `FORBIDDEN` as `UNKNOWN`, with the same text. Their writers already did.
- **Cost.** A caller can get `UNKNOWN` for a change that was never made.
- **Tests.** `TestAChangeThatMayHaveBeenMadeIsNotReportedAsTurnedAway` in `client`, and its namesake in Python's `test_router.py`. Rust has none.
