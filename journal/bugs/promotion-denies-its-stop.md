# `log promote` says that it has stopped nothing, when it has

Found by a model reviewing the design, a wrong answer. **Fixed.**

- **How it showed.** The reset landed, the token lapsed, and the tail check that followed was refused.
- **Cause.** `SwitchOver` took every error that is not retryable for proof that no reset had landed.
- **Fix.** Any failure from the stop on says that the source may be stopped. The cluster version and the grant are checked before it, so those refusals still say that nothing was done.
- **Tests.** `TestAPromotionWhoseTokenLapsesDoesNotDenyItsStop`, in `test/e2e`.
- **Cost.** None.
