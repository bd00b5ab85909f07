# Tags and compression, attacked

A tester who wrote neither tried to make a filtered read skip or repeat an entry, or pass a trim, a gap or a fork in silence. None did. One could crash a node.

## What broke

| Fault | Found by | Now |
|---|---|---|
| A node crashed if a trim dropped a segment while a filtered read waited for its index. Planning a read had never blocked before | Reading, and then a test. 29 trims under 24 readers on real processes did not hit the window | The scan plans again after each question |
| HTTP stored a `null` among `tags` as 0, so the entry's shard never got it | Bad input | Refused |
| An HTTP shard that began with `last=0` heard no position until the log moved | Bad input | It hears one at once |
| The manual promised 4,096 tags to HTTP too, whose requests have 16 KiB | Bad input | It says so |
| In a simulator's seed with tags, a reused token never had other entries | Reading | Half do |

## What held

All but the last row ran on real processes, on two busy cores, with the data in memory.

| Trial | Result |
|---|---|
| Four runs of 100 to 150 s on five nodes, with 4.0 million entries. Go and HTTP reads of rare tags, tag 0 and thousands of tags, from every kind of start, were compared with what was acknowledged. Meanwhile came kills of one node or all, pauses, cuts, trims, archiving, migrations, a retirement, and swaps of protocol and codec. Indexes of tags and sidecars were deleted, cut short, flipped, zeroed, exchanged and made older | No difference in 183 million positions passed |
| Shards in stripes, in three of those runs. Two had stripes of 16 KiB, so that little data was heavy | 559,000 chunks, of which 169 overlapped another |
| Filtered reads by HTTP, the command line, Python, Rust and Java against a whole read: after accepted losses in archived, striped, compressed and plain segments, in a fork and a restored backup of that log, after a lost open segment, and after a restore of the metadata | The same entries, and the same `LOST`, `TRIMMED`, `FORKED` or `PAST_TAIL` |
| Clusters of 0.2.1, half upgraded and unconfirmed, with the command line and HTTP | Both features are refused, and nothing lands |
| 0.2.1's command line against the new cluster | It reads the same bytes, its swap keeps the codec, its copies and backups stop at the first tag, and its restore keeps tags. With `--before` that restore ends early, at 2,380 for 2,500, and says where |
| 1,500 entries of 1 MiB of one byte, in 591 KiB | Nodes stayed under 330 MiB and readers under 45. With 400 stalled HTTP readers one node reached 870 MiB |
| The largest batches with and without tags, through copies and backups; quotas; the scrub after every index was deleted | As documented |
| 606 fresh simulator seeds with tags, a third with restores | All passed |

## Not tried

Power cuts on real processes, TLS, S3, a frame that is damaged under a valid checksum of its batch, and clients other than Go's and HTTP while nodes fail.
