# A tenant writes escape sequences to an operator's terminal

Found by a model testing access, a hole in access. **Fixed.**

- **How it showed.** A standby's source had control characters in its cluster ID and endpoints, which could erase the line that says which log a promotion stops.
- **Cause.** Only their lengths were checked, and commands printed them as they were.
- **Fix.** A node refuses such a source, and escapes one that an earlier release stored. The command line also escapes every error, every cell of a table, and the names and descriptions that a database's replicas give.
- **Tests.** `TestASourceThatWouldSteerATerminalIsRefused`, in `test/e2e`, and `TestOnlyTextIsLeft`, in `internal/process/printable`.
- **Cost.** None. `read` still prints entries as they are.
