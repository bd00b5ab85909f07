# The `etcd` protocol's members defragment together, and the log stops meanwhile

CORE13, a broken promise. **Fixed.**

- **How it showed.** After a trim to 307 MB all three members defragmented at once for 3 s, and an append waited 2 s. That grows with the database.
- **Cause.** Members took turns by an offset of one second each, whatever their size.
- **Fix.** They take turns by a key in their own cluster, which names the member whose turn it is. Another takes it over if that member is removed or has no connection.
  While etcd's space alarm is up no key can be written, so the members do not wait for each other, but nothing could be appended then either.
- **Tests.** `TestMembersDefragmentOneAtATime`, in `internal/meta/embedded`, which makes each defragmentation last 3 s.
- **Cost.** Space comes back on one member after another. Members that run 0.1.0 do not take the key.
