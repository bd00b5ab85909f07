# A crowded node keeps fewer settled answers than the manual promises

Made by a fix, a refusal. **Open.**

- **How it shows.** The manual promises a named writer its last 4,096 settled answers, or 500,000 divided among a log's named writers. A node with `--memory 512MiB` has room for two million in all.
  With 28 such logs, the later ones keep about 37,000 each. A replay of an older batch gets `ALREADY_LANDED` in place of its position, or `EXPIRED` after a failed condition. A Kafka producer whose retry needs such an answer is fenced. Nothing lands twice.
- **Cause.** It replaced a worse bug. Each log kept its million whatever the node had, [which took nodes past their memory](budgets-pass-memory.md).
- **To try.** Keep the older answers on disk, as a dormant log's table is. That has not been tried.
- **Test.** `TestALogOnACrowdedNodeKeepsThePromisedAnswers`, in package sequencer, is marked.
