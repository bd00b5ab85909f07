# The Go client keeps a writer for every log that it has appended to

Found in a review by a model, a leak. **Fixed.**

- **How it showed.** One client made 1,200 logs, appended to each, and deleted it. It still had 2,399 goroutines and 12 MB of heap 45 s later.
- **Cause.** Only `Client.Close` ended the writer behind `Log.Append`, or dropped a log's handle.
- **Fix.** [That writer](../../client/shared.go) is closed after 15 to 30 s without work, and the next append makes another. The client holds its handles weakly. The terms that it has won moved from the handle to the client.
  This fix caused two bugs: [a table full of names](idle-writers-fill-table.md), and [a forgotten move](moving-forgets-its-move.md).
- **Rejected.** To close it in `DeleteLog` misses the logs that others delete, those that are only left alone, and the handles that `Only` makes.
- **Tests.** `shared_test.go`, in `client`.
- **Cost.** The first append after such a pause begins with a tail check. An idle writer already asked the log a question before it sent again.
