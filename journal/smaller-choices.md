# Smaller choices

- **Question.** How were the command line, the OpenAPI description and the tests of the documents decided?
- **Answer.** By reasoning, and not by measurement. None is a key decision.
- **Status.** They stand.
- **Commits.** The command line is `924f3b3`, the documents' tests `56b821f`, and the OpenAPI description `aa3e981`.

## The command line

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

### Local clusters

- Ports come in ranges of 200 below 32,768. Asking the kernel for port 0 gives an ephemeral port, which any outgoing
  connection can take while a killed node is down. A range is reserved by listening on its last port, which works across
  test processes and leaves nothing behind.
- Linux ties a child's death signal to the *thread* that started it, and Go ends threads at times, so each child's
  goroutine keeps its thread until the child exits.
- `go test` caches a result by the test's imports and the files it opens, and a built binary's sources are neither.
  The helper that builds it lists the source directories, so that a change to them reruns the test.
- Wrong guess: readiness of an etcd member was first its HTTP `/health`. Ours serve only gRPC, so it is now a read.
- Wrong guess: ports were first found free by listening on them for an instant. In one of 57 end-to-end tests, on a
  very busy machine, a node then could not bind its port. The likely cause is that a child forked in
  that instant keeps the listener until its exec. The check now connects instead, which holds nothing.

### What the end-to-end tests found

- A unary append without a token waited for a tail check *before* it took its share of the node's memory budget. With the
  log stalled, such requests were held without bound and failed as unknown after 5 s, never as refused. The budget now
  covers the whole call.
- Asking for `etcd` on nodes without `--etcd-loglet` was a retryable error, so a client retried until its timeout.

## The OpenAPI description

How does a description of the HTTP API stay true while the API changes? A node makes it from the messages that it sends and the comments in the `.proto` files, and a test calls every operation of it on a running cluster.

| Option | Why not, or why |
|---|---|
| A generator for protobuf, such as grpc-gateway's | It describes protojson, which quotes 64-bit numbers. This API sends them as numbers, durations as `NAME_ms`, and entries as text |
| A file that is written by hand, and a test | Every new field of a message would fail the test until someone had described it a second time |
| A file that `make generate` writes | One more generated file to merge, and it may be of another version than the node |
| **The node makes it** | The code that names a field in an answer also names it in the schema. Only the list of routes and three bodies are written by hand |

The tests compare that list with the routes, and the bodies with their structs. Another validates each request and answer with kin-openapi, forbids any field that the description lacks,
and fails if the description has an operation, a parameter or a field of a body that it has not tried.

OpenAPI has no unsigned integer. A `log_id` is random in all 64 bits, so as an `int64` half of them would fail to parse in Java. It is described as a plain number, which Java's generator makes a `BigDecimal`.

Three real generators were tried by hand against a cluster: grpc-java 1.73, tonic 0.12, and OpenAPI Generator 7.14 for Java. They are not in the suite, which would need a JDK and a Rust toolchain.

## Documents that are run

The problem: a runbook is read on the worst day, and is the code least often run.

`go test ./docs` runs the `console` blocks of a document in one shell, and compares what they print. The pages about real machines could have used
a `dev` cluster, but would then have tested commands that no operator types. Instead their addresses become loopback ones, and a stand-in for `ssh`
makes each machine a directory and its service a process, so the same text runs, with TLS and access control on.

Following the documents that way, and running the manifests' command lines in network namespaces, found these:

- **After a restore, a good access token was called "for another cluster"** by a node that had not yet loaded the backup, and that error is final. The tests of restore used no
  access control, and those of access control no restore. A node that knows no tokens now asks the caller to try again.
- **`status` called a cluster with no nodes healthy**, in the moment before the first had registered.
- **Every runbook needed a loop to wait for health.** That is now `status --wait`.
- **A name in a node's certificate is not thereby one of its `--http-hosts`**, so the JSON API refused a pod's full name. The manifest now lists it.
