# An upgrade from 0.1.0 stops half way if a log has an archive policy

Found by a tester of the operator's tools, a hang. **Fixed.**

- **How it showed.** Once a segment fell due at an upgraded node, `status` was unhealthy until the last node was upgraded. So `status --wait`, which guards each step of the runbook, never passed.
- **Cause.** [The fix for unshared archives](unshared-archive.md) has every node look for a probe. A node of 0.1.0 has no such call, and that counted as a failure to copy.
- **Fix.** It is a warning: the segment keeps its copies meanwhile. The progress of a move or a retirement still says what it waits for.
- **Tests.** None any more. The warning and its test went in `7d371b98`, since nodes of 0.1.0 no longer serve beside this release.
- **Attack.** A full upgrade passed, and the warning cleared.
- **Cost.** None.
