# After a loss of power, the clients of one process redialled until none got through

Found by a model that measured the headline, an outage. **Fixed.** Nothing was lost.

- **How it showed.** All nodes were killed and started under 60,000 TLS clients. On separate machines, one machine's clients waited 72 s with its kernel saturated. On one machine, `power-cut` had 68,000 dials in the first second, and 10,000 to 25,000 in each of the next twelve.
- **Cause.** Each client paced only itself. The 6,000 of a process began their handshakes together and shared its cores, so that they timed out with their keys made, and began again. A third of those cores went on TLS. The timeouts were inferred, and not counted. A writer that waited for its node to start also looked ten times a second.
- **Fix.** [The Go clients of a process share a door for each endpoint](../../client/door.go). At most 32 attempts are under way there. The others wait for as long as those succeed, and their timeouts begin when they are let in.
  After 32 quick refusals, the endpoint is dialled twenty times a second, and the other attempts fail with that answer. A writer is woken when its node has started.

  | `power-cut` on 32 cores, with `-secure -own-cores` | Dials for each client | All were answered after, s |
  |---|--:|--:|
  | Before, after three kills | 5.7 | 26.2 |
  | After, with the spares [yielding](../going-back.md#yielding) | 3.3, 2.2 | 13.7, 14.5 |
  | A later build, at 78% of the size on a busier machine | Not recorded | About 20 |
  | The same, without the yielding | 3.5 | 28.9 |

  The other parts were not measured apart, and separate machines were not tried again.
- **Tests.** `TestClientsOfOneProcessWasteNoHandshake`, `TestClientsOfOneProcessSeldomDialAnEndpointThatRefuses` and `TestClientsOfOneProcessDoNotQueueForAFrozenNode`, in `client`, in virtual time.
- **Cost.** With over 32 clients in a process, an attempt at a frozen node can take twice its timeout. Over a round trip of 100 ms, a process makes only 80 connections a second to each node.
- **Beyond it.** The aim of 8 s is missed. The nodes take 3 s to start, and 60,000 connections then share the cores with the backlog. Python, Rust and Java have no doors, and were not run with thousands of clients in a process.
