# The OpenAPI description

**Question.** How does a description of the HTTP API stay true while the API changes?
**Answer.** A node makes it from the messages that it sends and the comments in the `.proto` files, and a test calls every operation of it on a running cluster.
**Commits.** `cli, web: log describe, node list, cursor list, and an OpenAPI description`.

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
