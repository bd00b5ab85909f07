# A Raft leader whose uplink is slow keeps the lead, and stops every log on `etcd`

Found by a tester of the core, an outage. **Fixed.** It is one of the two causes of [another](slow-uplink-stops-log.md).

- **How it showed.** The leader of five members could send 2 Mbit/s, and a log on another node took 300 KB/s. Appends waited for 18 and 20 s, which was until the limit was lifted.
- **Cause.** Raft keeps a leader while its heartbeats arrive. They are small, and have a connection of their own.
- **Fix.** A leader of either embedded cluster resigns once an entry has waited through six rounds of heartbeats, each answered by enough others to elect one of themselves. It moves to the next term, and does not stand for 3 s.
  Members answer only between their syncs, so slow disks take fewer rounds than that. Each resignation doubles that member's patience until another has led for 10 s, so some leader finishes if every link is slow.
- **Tests.** `TestALogOnEtcdLeavesARaftLeaderWhoseUplinkIsSlow`, in `test/e2e`, where the longest append now takes 3 s. Behind `tc` with a queue of 100 ms it took 2.7 to 6.9 s, in five turns.
  `TestALeaderWhoseEntriesDoNotArriveResigns`, `TestALeaderStaysIfNoOtherWouldDoBetter` and `TestResignationsEndIfEveryLinkIsSlow`, in `internal/meta/embedded`.
- **Cost.** When every link is too slow for the load, there are some elections for nothing. A leader that the others need for a majority stays.
