# A single append that has landed is told NO_SUCH_LOG

Found by a model testing the core, a wrong answer. **Fixed.**

- **How it showed.** A log was deleted while its sequencer's answers could not reach a node. Appends over HTTP at that node got `NO_SUCH_LOG`, which means that they are not in the log. A follower had read them.
- **Cause.** A deletion fails all that a gateway holds with one error. A stream says whether its batches had been sent, and a single append did not.
- **Fix.** A single append gets `NO_SUCH_LOG` only if the log was gone before the gateway first had it, and otherwise `UNKNOWN`.
  Likewise, once the node has given up on one attempt and made another, no error or temporary answer of the later attempt says that the append did not land.
- **Cost.** An append that comes to a node just before the news of the deletion gets `UNKNOWN`, and its retry gets `NO_SUCH_LOG`.
- **Tests.** `TestASingleAppendThatWasReadIsNotToldThatThereIsNoLog` in `test/e2e`.
