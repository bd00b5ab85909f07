# The striped loglet

- **Question.** How can a log be faster than one disk, using only the public loglet interface?
- **Answer.** Deal its batches over several `quorum` segments in turn. The tail is the first gap.
- **Status.** It stands. [Later runs](runs/separate-machines.md#stripes-where-disks-are-the-limit) measured it where disks are the limit.
- **Commits.** `2b3cb5f`.

## The problem

Every replica of a `quorum` segment writes every byte, so a log is no faster than one disk. `striped` deals the batches
over several `quorum` segments in turn. It uses only the public loglet interface, which was also a test of that interface.

This entry is about its design. Whether four stripes give three times one, where disks are the limit, is not measured here.

## Choices

**Offset `o` goes to stripe `o mod n`.** Sending each batch to the least busy stripe would ride out a slow disk, but then
an offset no longer says where it is, and a seal must read the stripes to find the gap. With a fixed deal the tail is
arithmetic on the children's tails. A slow replica is already left behind by its own stripe's majority.

**A stripe is not repaired beyond the gap.** Its child may hold, and even have committed, batches past the first gap in
another. The appender reports commits in order, so none of those was acknowledged, and the chain gives them no address.

**The first failure of any stripe fails every waiting append.** That leaves their fate to the seal, as the interface allows,
and the handover does not wait for a second stripe that is merely slow.

**A tail check asks every stripe.** One would be safe, since a seal returns only when all are sealed. But a sealer that died
half-way has stopped the segment, and an idle log would go on passing its checks without finding out.

**A fill shares its reads.** A source gives consecutive batches, of which a stripe wants every n-th. Letting each stripe read
for itself costs n times the segment; asking for one batch at a time costs a round trip for each. So the stripes draw on one
window of recent answers, and a test checks that each batch is read once. Filling a single stripe still reads the whole segment.

**Placement** gives each stripe the nodes with the fewest so far, in different zones first. The sequencer's node gets one stripe,
whose copy then crosses no link, and is the last to get a second. The price of spreading is that with five nodes and four
stripes, most pairs of nodes are a majority of some stripe: promise 1 holds stripe by stripe, and the segment needs them all.

## What the interface lacked

- **Which candidates are healthy.** `quorum` takes the best three, so it was enough to rank a stopping node last. `striped` spreads
  over all that it is given. The controller then found a stopping node in the open segment, replaced the segment, and put that
  node in the next one: 15 handovers for that reason in one short test. It now offers, beyond the number of replicas, only nodes that are fit.
- **Zones.** The ranking alternates them, but a later stripe cannot rely on that: over the zones x, y, z, x, the second run of three
  is x, x, y. A request now says each candidate's zone.
- **What marks a reader that is catching up.** `quorum` tells by the read's limit, and keeps it out of the appends' lane. Dividing
  the limit among the stripes would have hidden that, so the threshold is public, and a share never falls below it.

## Checked

It passes the conformance suite with four stripes on five nodes, with nodes killed, cut off, frozen and stalled, and is among
the protocols of the simulator and of `verify`. One minute of `verify` (seed 1, two to four stripes, swapping with `quorum`) took
330,141 appends through 73 faults and 266 seals, 176 of them with appends in flight, and found no violation.
