# Callers that replace their writer at each timeout keep a cluster stalled after the cause is gone

CLT12, a hang. **Fixed.**

- **How it showed.** 60,000 services each closed their named writer after a few hundred milliseconds without an answer, and sent the same tokens from a new one.
  75 s after a cut of 6 s, 420,000 appends had no answer. The same services without their own resending were served again in 7.5 s.
- **Cause.** On the direct transport a call is cancelled by closing its connection, so each try cost one, where an abandoned `Log.Append` costs none. A new named writer cost a second even when all went well,
  since its next sequence number came as an error, which ends a direct connection. The connecting alone then kept every answer later than the callers' timeout.
- **Fix.** In both clients a closed writer sends nothing more, but its call runs on for up to 10 s, and the log's next writer of that name, or also of none, waits for it. It then waits for a random part of the cluster's spread,
  and of a time that doubles up to 4 s while new writers are closed unanswered. The next sequence number comes as an answer, by `AppendRequest.next_as_position`.
  Each part alone was tried, and was too little. With only the first, a busy machine still saw 11 connections for each client.
- **Measured.** 4,000 such services with a timeout of 250 ms, and five nodes that were frozen for 5 s, all on four busy cores; one run each. Before, 172 had been served after 40 s, and 2,500 connections were being made each second.
  After, 3,937 had been served after 10 s and all after 15, with 3.6 connections each. It has not been run with 60,000.
- **Tests.** `TestWritersThatAreReplacedAtEachTimeoutMakeNoStormOfConnections`, in `test/e2e`; `client/close_test.go`; `python/tests/test_closed.py`.
- **Attack.** 49,000 closes under kills, pauses and swaps, also on nodes of 0.1.0, gave no duplicate, reordering, hang or leak. The pause needs no fault, and holds up a client's other new unnamed writers: with half of them abandoned, 13 of 494 took over 250 ms.
- **Cost.** A field in the API. A writer that follows one which was closed unanswered begins later: by that one's answer, and after many in a row by up to 4 s more. In Go, `Close` now calls the remaining `done`s itself.
