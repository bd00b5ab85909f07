# A node that lacks an archive's mount repairs it into its own mount point

Found by a tester, leading to a loss. **Fixed.**

- **How it showed.** An archive's volume died, and some nodes or all restarted without it. Each wrote its share of the segments from the mirror to its own root disk, and `status` said healthy. Then the mirror and one machine were lost, and entries with them.
- **Cause.** Only a move proved that the nodes share a location. A repair did not, and the node that had written a private copy was also the one to scrub it.
- **Fix.** A repair writes to a location only after a fresh probe that every running node sees. It counts only once each of them has read the segment's last batch there. The two locations are repaired independently.
- **Second fix.** The private copies that an earlier build had written still counted. The scrub of a directory now also has one other node read each segment's last batch.
- **Tests.** `TestAnArchiveIsNotRepairedIntoAnEmptyMountPoint` and `TestAnArchivedCopyThatOnlyOneNodeSeesIsNotWhole`, in `internal/control/repair`.
- **Cost.** While one running node lacks the mount, that location is not repaired, and `status` names the node. Nodes that all run on one machine share its mount point, so they cannot tell it from a new, empty volume.
  While a node of 0.1.0 runs, the probe cannot be had, and only the reads guard a repair.
