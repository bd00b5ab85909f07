# The index of tags

- **Question.** A read of a rare tag must not scan the log, and a wrong index would omit entries in silence. Where does the index live, and what may it be trusted with?
- **Answer.** Each copy and each archived segment has its own, in sorted chunks with checksums. It answers only which batches are *proved to lack* the tags. Whatever it does not cover is scanned.
- **Status.** It stands. The code is [package tagindex](../internal/storage/tagindex/chunk.go).

## Options

None of the rivals was built, so their figures are arithmetic. It is for 20 GB of entries of 1 KB, which all have different tags.

| Design | Why not |
|---|---|
| A Bloom filter of 64 bits in each point of the disk's index | A point has 250 entries, so every bit is set. A useful one takes memory for each tag |
| A column of all the tags, which a read scans | It reads 160 MB, and ten times that with entries of 100 bytes |
| Batches of index in the log itself | Every protocol, archive and repair would carry them for nothing. But the sequencer would sort tags, every follower would be sent the result, and a search would read each such batch whole |
| One sorted file, made when a segment is sealed | The copy must be read again at the log's rate, and the open segment, up to a gigabyte, is scanned |
| **A chunk with each sidecar, from the batches as they are written** | Chosen. The loop only checks a batch and copies its tags. A search costs two reads for each 64 MiB, and fewer once the scrub has made larger chunks |

## What it gains

Three nodes on a quiet 32-core machine held 17 million entries of 1 KB, with a million uneven tags. Their indexes took 0.8% as much. Copies bypass the page cache, though the virtual disk's host may have one. The times are those of `switchyard read`.

| Tag | Entries | Time |
|---|--:|--:|
| Three of about one entry in a million, each just after a restart of all the nodes | 14, 10, 19 | 710, 631, 670 ms |
| One of one in 100,000, next | 169 | 315 ms |
| One that no entry has | 0 | 123 ms |

## Why it cannot omit an entry

- An answer is runs of batches that lack the tags. A missing file, a torn chunk, a bad page, a failed call and a protocol with no index all give no runs, so they cost only time.
- Only a batch that passes its checksum is indexed. A filler never is, so a reader meets it and gets `LOST`.
- A chunk names its copy's nonce, or its archived placement, and each page's checksum covers its head's and its own number.
- An offset of a copy never has two batches, so no chunk can be out of date.
- A copy without tags has no file. One bit of its sidecar says so, which recovery sets from the same function as a write. An archived segment says so in its index.

## Wrong turns

- The first version gave every archived segment an object of tags, since absence proves nothing. That charged logs without tags a request, and broke two tests that count objects. The index's last byte took its place.
- For `striped`, the first version intersected the stripes' answers. A stripe whose only batch matched then ruled out nothing of the others. It now subtracts what each stripe leaves.
