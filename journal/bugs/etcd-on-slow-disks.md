# While every disk is slow, a log on `etcd` answers no read for over 10 s

Found later, an outage. **Partly fixed.**

- **How it showed.** In the recorder's `slow-disks`, seed 11, with every fsync at 250 ms and the machine busy, two reads waited 10.4 and 10.8 s. On an idler machine a steady load shows it at 500 and 800 ms, and not at 250.
- **Cause.** The embedded etcds' timeouts did not grow with the disks' latency, as [the others did](all-disks-slow.md).
- **Fix.** [They do now](store-on-slow-disks.md).
- **What is left.** A slowdown takes three fsyncs to measure, and by then the loglet has counted as stalled. The handover that follows took 10 s on such disks, and a read to the tail waits for it.
  The test still failed in 4 of 6 runs at 800 ms, on a busy machine.
  A tester also slowed only `fsync`, and not the synchronous writes by which a node measures its disk. Nothing stretched, and the store answered nothing for over a minute. Left to try: measure the members' own syncs.
- **Tests.** `TestALogOnEtcdIsReadWithinSecondsWhileEveryDiskIsSlow`, in `test/e2e`, is marked.
- **Cost.** See the other page.
