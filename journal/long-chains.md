# Health checks on a long chain

**Problem.** With 20,617 segments, scraping six nodes took 1.4 s, raised the appends' p99 from 14 to 190 ms, and blamed a sound metadata store in 24 scrapes of 24.
Two costs grew with the chain. To find what was new, etcd read every segment's key. And each check walked every segment three times on the loop.

| Option | Outcome |
|---|---|
| Have the health check probe one key | It mends one caller of about thirty, and the check would no longer learn of new nodes and logs |
| Have `Sync` ask for the revision and wait for the watch | **Chosen.** It mends every caller. It waits as long as the full read would take, and then makes that read, so a broken watch costs at most twice the time |
| Cache the verdict until the chain or the view changes | A log that rolls every few seconds would never hit the cache |
| Count the sealed segments by where they are stored | **Chosen.** The [census](../internal/control/repair/census.go) is kept up from the differences between two chains, and a check looks at one segment of each cohort |

In a test with 261 segments on two groups of nodes, a check makes no read of the segments' keys, and looks at 3 segments. The large run has not been repeated.

**What is left.** A check still walks a log's chain while some of its positions are out of reach, in order to name them. An operator's own etcd that other programs write to
is ahead of the watch most of the time, and then gets the full read.
