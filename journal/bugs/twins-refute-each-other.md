# A frozen machine wakes beside its replacement, and both disks count as older copies

Found by a model recording requests under faults, an outage. **Open.** Only its later form is fixed.

- **How it shows.** Two machines of five freeze, and their nodes are started at new addresses on copies of their disks. The frozen machines wake just as the copies first reach the other nodes.
  All four disks take new identities, though each is intact. A log with two replicas there stops until `accept-loss`. No acknowledged entry was in what that would have given up.
- **Cause.** The old machine counts on, and whoever hears that refutes the copy. Whoever hears the copy's new boot refutes the old machine.
- **What is fixed.** The same happened long after the move, on busy machines. A witness that has heard the replacement at work now keeps nothing that the old machine says, about itself or others.
  And once the witnesses have shut the old machine out and proven the copy, that pardons the old machine's later counts, which stand for nothing firm.
- **What is left.** The moment before every node has heard the copy. With both changes, real processes still stopped a log in two runs of two, in the first and the fourth cluster.
  In one, the old machine of n5 called the copy of n4, which still had it on record, and passed on a count of the old n4. A node that had just taken the copy's address also took the old one back, since it had not yet saved a count of work from the copy.
- **Ideas, not tried.** The copy could take a later count of the incarnation that it left only from two witnesses, as fewer acknowledge nothing firmly. That weakens the evidence against a copy that really is older.
  Or the original, which knows that it lacks nothing of its own run, could keep that knowledge under its new identity. The copy would then have to give the name back.
- **The way out.** Power the old machines off before you start their copies. Afterwards only `log accept-loss` helps.
- **Tests.** `internal/cluster/vouch/twins_test.go`, in which `TestOneOfTwoIntactCopiesOfADiskKeepsItsIdentity` is marked.
