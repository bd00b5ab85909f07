# If the reader of the nodes' output has gone or stalls, the first failure ends or hangs every node

A model testing faults from the field found it, an outage. **Fixed.**

- **How it showed.** Five nodes logged into pipes. A quiet cluster logs nothing, so nobody noticed that the readers had gone or stalled. One machine died, and the other four were ended by SIGPIPE as they logged that, or hung and failed `/livez`.
- **Cause.** The loop wrote to standard error itself. Go ends a program whose write there meets a broken pipe, and systemd takes SIGPIPE for a clean exit.
- **Fix.** `node`, `db`, `dev`, `kafka`, and `log copy` and `log backup` with `--follow`, take the signal and write through a queue of 1 MiB. That drops whole lines when it is full, and later says how many. The output of `net/http` and gRPC goes there too. At its exit a service waits a second for a reader that has stalled. The unit has `Restart=always`, and the Compose file `unless-stopped`.
- **Elsewhere.** `test/layers` keeps files, sockets and locks out of the loop's packages, so the logger had come in as a value. The other values that package node gives the loop were read for the same mistake: the node's file, the certificates and the memo are written or read off the loop, or without a system call.
- **Tests.** `TestNoServiceEndsOrWaitsForTheReaderOfItsOutput` in `test/e2e`, and those of package diagnostics. Neither systemd nor Compose has run the new lines.
- **Cost.** A line reaches the file a moment after the event, so a process that is killed or panics may lose its last lines. Go's runtime writes a panic's trace itself, so a process that has crashed still waits for a stalled reader before it exits. It fails `/livez` meanwhile.
