# A look at the SQLite example's file makes its leader poison the log

Found by a model from other systems' reports, a loss. **Fixed.**

- **How it showed.** With `sqlite3 -readonly` open on the leader's file, the leader appended an entry of zeros, at which every replica stopped for good. A connection that closed could also copy a rehearsed transaction into the file.
- **Cause.** The example deletes SQLite's WAL after each transaction. While another connection is open, SQLite keeps the WAL's length in shared memory, and writes the next one behind a hole. Nothing checked a frame before it was appended.
- **Fix.** A transaction holds SQLite's exclusive lock until its WAL has been taken, and so uses no shared memory. Each frame must pass the replicas' own check before any is sent. A line with a NUL byte, of which SQLite ran only the start, is refused too.
- **Tests.** `a_program_that_has_the_file_open_does_not_poison_the_log`.
- **Cost.** While another program has the file open, that replica's statements fail, each after five seconds.
