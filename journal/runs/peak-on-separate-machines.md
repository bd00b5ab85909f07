# The rebuilt data path on separate machines

- **Question.** On one machine the nodes and 60,000 TLS clients compete for the same cores, links cost nothing, and a killed process keeps its page cache. With cores to spare and links that cost something,
  is the p99 of 60,000 TLS clients within twice that of twelve writers, and the readers' lag within twice a bare relay's? And does the one-fsync commit rule lose anything when power really goes?
- **A second question**, which the first set of machines left. After a loss of power, whole load processes stalled for 10 s at a time. Is that only because each ran 5,000 clients' handshakes on one thread?
- **A third.** The second set had a p99 of 191 ms where the first had 52, and also a later build. Was it the machines, or has the sparing of a busy loop made real links slower?
- **Answers.** Losses of power lost nothing. 60,000 TLS clients were within twice the p99 of twelve writers in four comparisons of eight. The readers were within twice the relay's lag only on the first set of machines, up to 50,000 a second.
  More threads did not end the long waits after a loss of power. Runs of one build vary sixfold, which hides any difference between the builds.
- **Commits.** `1063987f` and `c06bcc32`.

## The method

Each of three sets had seven servers and six load machines, all virtual with eight cores. Their links are tunnels that use those cores, with a round trip of 1 to 4 ms, and their hosts withheld up to three cores of a machine.
Each load machine ran two of these, so that there were 60,000 clients and twelve readers:

    switchyard bench --commands --duration 0 --rate 4166 --clients 5000 --token-each --readers 1 --cursor NAME

Twelve writers are the same with `--clients 1`, also with TLS. The figures are of all twelve processes' slots together, over the last 15 s of a run, in ms. The clocks were set to within a millisecond first.
The bare relay has no disk and no TLS. It chains three copies and deals batches to twelve readers through the other servers, and its figure is its worst reader's over 6 s.
No run had a violation or an unanswered append.

## Calm

| Set, build | Appends a second | Twelve writers: p50; p99 | Their readers' p99 lag | 60,000 clients: p50; p99 | Their readers' p99 lag | The relay's p99 lag |
|---|--:|--:|--:|--:|--:|--:|
| 1, `1063987f` | 25,000 | 12; 20 | 48 | 20; 60 | 71 | 68 |
| | 50,000 | 11; 30 | 48 | 20; 52 | 59 | 47 |
| | 100,000 | 24; 118 | 2,261 | 47; 243 | 7,897 | 113 |
| 2, `c06bcc32` | 50,000 | 11; 21 | 43 | 42; 192 | 549 | 42 |
| | 75,000 | 32; 189 | 2,245 | 37; 110 | 2,769 | 49 |
| 3, `1063987f` | 50,000 | | | 111; 528 | 14,746 | 23 |
| 3, `c06bcc32` | 50,000 | 32; 173 | 440 | 67; 251 | 8,716 | |
| 3, `1063987f` | 50,000 | | | 32; 87 | 668 | |
| 3, `c06bcc32` | 50,000 | 20; 132 | 205 | 29; 125 | 217 | |
| 3, `1063987f` | 50,000 | | | 35; 99 | 1,253 | |
| 3, `c06bcc32` | 50,000 | 20; 112 | 573 | 37; 455 | 1,147 | |

The third set's runs are in their order, each on a new cluster with the log on the same three nodes. On the first two sets each run had another sequencer, which may be why 75,000 a second did better than 50,000.
On an earlier set of such machines, `110b5a70` had a p99 of 1,844 with 60,000 TLS clients at 50,000 a second, and 32 with twelve writers.

The relay carried 100,000 a second on every set, and 150,000 on the second with a lag of 279. Switchyard took 100,000, but from 75,000 on its readers fell behind. The cause was not traced.
Switchyard's readers have TLS, and the relay's do not. Each set had a handover or two for a node that had not failed.

The load processes began up to 13 s apart. Each first makes 5,000 access tokens and connections, 64 at a time. Which of the two takes the time was not measured.

## Losses of power

60,000 TLS clients sent 50,000 appends a second, and read nothing until the end. The sequencer's machine lost power for 3 s, and 14 s later all seven did for 2 s. That drops every write which was not synced, and closes no connection.

| | Set 1 | Set 2 |
|---|--:|--:|
| Entries acknowledged, and all found in place | 3,161,482 | 3,414,515 |
| The worst append when the sequencer's machine went | 230 ms | 364 ms |
| After all were started again: the nodes were ready | 5.3 s | 3.6 s |
| The same: the log had a sequencer | 7.9 s | 6.1 s |
| The same: appends flowed | 11 s | 10 s |
| The worst append | About 48 s | 39 s |

That is slower than the promise of service within seconds suggests. The clients made up to 190,000 attempts to connect in a second while the nodes were off, and 20,000 to 50,000 while they started.
On the first set each load process had one thread, and several of the six machines were still behind 35 s after the cut. Giving each four threads on the second set was expected to end that.
One machine of six stayed behind all the same, and the others' worst was 26 to 28 s. Nothing was changed for this.
