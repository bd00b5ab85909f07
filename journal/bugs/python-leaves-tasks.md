# The Python client left a task behind for each gRPC connection that a node ended

Found by reading the code, a leak. **Fixed.**

- **How it showed.** With `only_grpc`, or behind a proxy, tasks were still pending after the client was closed: one for each connection whose watch the node had ended.
- **Cause.** gRPC reads a call's requests in a task of its own, which cancelling the call stops only if the call is not over yet. The watch's requests never ended. An append stream's do.
- **Fix.** Closing a connection ends the watch's requests.
- **Tests.** `test_streams_that_a_node_ends_leave_no_tasks_behind`, in `python/tests/test_streams.py`.
- **Attack.** `only_grpc` under faults of the nodes. No task was left.
- **Cost.** None.
