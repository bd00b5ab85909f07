# The Python, Rust and Java clients keep something for every log that they have used

Found by a model testing the clients, a leak. **Fixed.**

- **How it showed.** A Python client made 200 logs, appended to each, and deleted it. It still had 203 tasks 45 s later, and about 7 KB for each log.
- **Cause.** A writer's task waited for ever on an empty queue, in Python and in Rust. All three clients kept every handle, and Python kept two retry budgets for each name as well.
- **Fix.** The task ends once the writer is idle, and the next send starts another. A client keeps 256 handles for good. Beyond that, it drops those that nobody holds and whose writer's name the log is free to forget, each time that the count has doubled.
  To drop them sooner would [fill the log's table](idle-writers-fill-table.md). The terms that a client has won moved from the handle to the client, or a dropped handle would have let an old term count in a later log.
- **Tests.** `test_handles.py`, the test in Rust's `handles.rs`, and `HandlesTest` in Java.
- **Cost.** A handle stays for the log's window after its last append, and until later handles bring a sweep. So a client's memory follows the most logs that it has appended to within a window, and not all that it ever has.
