# A running SQLite replica saves its snapshot under a bare mount point, and trims

Found by a model reviewing the examples, a loss. **Fixed.**

- **How it showed.** While an empty directory stood in the place of the snapshots' volume, `.snapshot` succeeded. So the log was trimmed beyond every snapshot on the volume.
- **Cause.** The replica took whatever directory had the path for the shared one.
- **Fix.** It trims only if the directory has the device and inode that it had at the start. A replica that starts without the volume already refused a trimmed log. Before the first trim, it cannot tell a bare mount point from a new directory.
- **Tests.** `no_trim_relies_on_a_snapshot_under_a_bare_mount_point`.
- **Cost.** If the volume comes back as another device, the replica needs a restart before its next snapshot.
