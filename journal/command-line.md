# The command line

These were decided by reasoning, not by measurement. Each has a test in `e2e/` or `cli/`.

**`append --expect-tail` does not pipeline.** The first plan gave line *i* the condition "the tail is P+*i*" and sent
them all. That fails in the very case the condition is for: if one foreign entry has taken P, line 0 is rejected and
line 1, which expects P+1, lands. A batch cannot depend on the one before it, so lines go one at a time, and `--atomic`
is the fast way. A fence has no such problem, since it only rises.

**`--timeout` bounds a wait, not a command.** A deadline on the whole of `append` or `read` would cut a long import short.
The clock runs only while a line is unanswered or a chunk is awaited, so a quiet stdin or a slow pager is no failure. A
follower cannot tell an idle log from a dead cluster by waiting, so it checks the tail each second and times that.

**JSON is not protojson**, which quotes 64-bit numbers: in `jq`, `"9" > "10"`. A struct for each message would have to
follow every change of the API, so a short walk over the message's descriptor does it.

**A forgotten answer prints as a dash.** A log keeps a writer's latest 4,096 answers. Failing on older ones would make
"run the same import again" impossible for any input longer than that. With a condition it is an error, because the
forgotten answer may have been a refusal.

## Local clusters

- Ports come in ranges of 200 below 32,768. Asking the kernel for port 0 gives an ephemeral port, which any outgoing
  connection can take while a killed node is down. A range is reserved by listening on its last port, which works across
  test processes and leaves nothing behind.
- Linux ties a child's death signal to the *thread* that started it, and Go ends threads at times, so each child's
  goroutine keeps its thread until the child exits.
- `go test` caches a result by the test's imports and the files it opens, and a built binary's sources are neither.
  The helper that builds it lists the source folders, so that a change to them reruns the test.
- Wrong guess: readiness of an etcd member was first its HTTP `/health`. Ours serve only gRPC, so it is now a read.
- Wrong guess: ports were first found free by listening on them for an instant. In one of 57 end-to-end tests, on a
  very busy machine, a node then could not bind its port. The likely cause is that a child forked in
  that instant keeps the listener until its exec. The check now connects instead, which holds nothing.

## What the end-to-end tests found

- A unary append without a token waited for a tail check *before* it took its share of the node's memory budget. With the
  log stalled, such requests were held without bound and failed as unknown after 5 s, never as refused. The budget now
  covers the whole call.
- Asking for `etcd` on nodes without `--etcd-loglet` was a retryable error, so a client retried until its timeout.
