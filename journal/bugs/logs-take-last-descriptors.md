# Busy logs and clients together take a node's last descriptors

A model testing the core at its limits found it, an outage. **Fixed.**

- **How it showed.** Five nodes could open 2,048 files each, and had 1,000 busy logs and 6,000 clients. One was killed. Over 15,000 handovers failed with "too many open files", and writers that were already connected waited 47 s.
- **Cause.** Clients were let in up to the limit less a fixed share, whatever the node had open itself. Every busy copy has a file open, so the disk's own bound is only for idle ones.
- **Fix.** The node counts its descriptors as it takes each connection. It keeps half of its share free beyond what it really has open, and closes spare connections and then the newest if its own files grow into that.
  A hard bound for the disk was rejected, since busy logs would then open and close a file for each write.
  The first attempt let the node's files take the places that are kept for probes and operators. A model reading the change found that.
- **Afterwards.** In two runs with all five nodes and their clients on three cores, no descriptor ran out and no handover failed. The worst append took 4.4 and 14 s, which was not traced.
- **Tests.** `TestClientsMakeWayForTheFilesThatTheNodeReallyHasOpen`, in package overload.
- **Cost.** One system call for each connection that is accepted. A node with many busy logs and a low limit takes fewer clients. Only Linux 6.2 and later give the count cheaply, so elsewhere the fixed share is all there is.
