# The databases' tests on a simulated clock

- **Problem.** Nearly every test of `replica` and `configdb` started three nodes with etcd, although most fault no node. They waited on real timers, which a starved machine could overrun.
- **Choice.** [Package bubbletest](../internal/harness/bubbletest/bubbletest.go) runs such a test under `testing/synctest`, beside the shipped engine and API on `memfs`, `metastoretest` and pipes. 166 tests moved, with their names and assertions.

The times are of one run each, on three cores of a busy machine, with coverage on and without the race detector. The real clusters ran three at a time. Two of these tests went back afterwards.

| | Tests | Before | After | Processor time before | After | Statements covered before | After |
|---|--:|--:|--:|--:|--:|--:|--:|
| `replica` | 88 | 84 s | 7.5 s | 35 s | 6.9 s | 76.7% | 76.6% |
| `configdb` | 80 | 83 s | 8.9 s | 34 s | 8.7 s | 76.7% | 76.6% |

## What stays on real nodes

- Tests that fault a node, or use a real etcd, a process, HTTP or the times of files.
- **Tests that look for races among many goroutines.** They passed, but on one thread and with work that takes no time they would find less. The comparison of coverage showed two more such tests: no claim of a snapshot lost its race.
  The other blocks that the moved tests no longer reach are five returns of an error, and one arm of a `select`.
- **Four in which a goroutine waits for a mutex while time must pass.** The simulated clock then stands still for ever.

## What was learned

- **Three engines on one loop, and not one.** A log has three replicas by default, so no test needs another layout.
- **One thread.** Go 1.26's race detector crashes if two threads start timers that are already due. So `Run` sets `GOMAXPROCS` to 1, and these tests are not parallel.
- **A watch of etcd's client stopped the clock.** Its context's `Done` is a channel of the package, which is outside the simulated world. The tests of `configdb` replace that channel with nil, which means the same. Without that, every test of a lock's recipe would have stayed behind.
- **A test's own `RWMutex`, used as a gate, stops the clock too.** A channel took its place.
