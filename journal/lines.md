# Lines: the Go client's hot calls without HTTP/2

**The problem.** On these machines a switch of threads costs 30 µs or more, and a profile of a node is a third scheduler. grpc-go has a reader and a writer goroutine
for each connection, beside those of the caller, so a message changes goroutines twice on its way out and back, at each end. With 60,000 connections a node also had five goroutines
for each, and scanning their stacks was most of a collection.

| Option | |
|---|---|
| Tune grpc-go | Done before: windows, buffers and codecs. The goroutines are its design |
| An HTTP/2 of our own | Still gRPC on the wire, but flow control, HPACK and multiplexing are what need the goroutines |
| DRPC | The same idea as the one chosen, and a library. It keeps a reader goroutine for each connection, and has its own generated code and guards. Not tried |
| An event loop with no goroutine for a connection | The cheapest, but a second copy of the append stream, and awkward under TLS. Not tried |
| **One call to a connection** | The caller and the handler use the socket. TCP does the flow control, and to cancel is to hang up |

A line implements gRPC's own stream interfaces, on gRPC's port and after its handshake. So the generated stubs, the handlers, the codecs and the access gate are
shared, and a line is under 800 lines of framing. The API is still gRPC: every other language uses that, and so does the Go client beyond eight calls at once to one node, when a
shared connection batches better. The design had clients speak only gRPC, and this departs from it.

**With few clients the gain is small**, and within the spread of three runs. [The table](../docs/performance.md#beside-the-baseline-and-other-systems) has both: at peak the nodes used 2.1 to 2.2 cores
against 2.3, and at 1,000/s the median was 0.76 to 1.08 ms against 0.90 to 1.19. Lines were kept for the crowd. With gRPC, 60,000 connections at 150,000/s had collapsed in every run.
With lines, and the other changes in [crowds](crowds.md), that rate is carried. On one build, `ab15cdc`, a run by line had a p99 of 57 ms, another
26 ms but an incomplete check, and the run by gRPC left at least three of its five load processes with some 200,000 appends unanswered.

**What HTTP/2 had done unasked.** It takes memory as a message's bytes arrive, where a line took up to 4.25 MiB on a header's word. A line now has a credit, of 16 KiB and
all that it has carried, and a message beyond that is read in doubling steps. So only a line's first large messages are copied, where a fixed threshold would have copied them all
or left the hole open. (The first try grew by 16 KiB a step, and the test of a flooded node timed out.) HTTP/2 also pings. Go's TCP keepalive does that for an idle line, but not for a reader, to whom heartbeats are always on their way. A line's socket now gives up
when its caller has taken nothing for a minute. TCP cannot tell that from a reader that has stopped with its buffers full, whose client then carries on from where it was.

**Wrong guesses.**

- That gRPC was most of a light append's wait. The first line took 1.23 ms to 1.19. A trace of system calls showed 0.3 ms in the disk, where three copies queue, and
  about 0.08 for each hop, two of them because only a writer of many *bytes* moved to the sequencer's node. One with many *answers* now moves too.
- That gRPC's deadline for a handshake would cover a caller who sends half a preface. gRPC clears it as it lets go of the connection, and the test of the doors caught that.
- That one core for a node would save the wake-ups. It used as much CPU, at 1,000/s and at peak.
