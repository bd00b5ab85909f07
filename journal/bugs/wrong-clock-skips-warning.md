# A clock that was once ahead silences the warning of a policy

Found by a model testing the core, a loss. **Fixed.**

- **How it showed.** A node whose date was a month ahead had begun a log's segments. After its clock was put right, `log policy --retain-age 7s` asked nothing, and trimmed all 300 entries.
- **Cause.** The warning took a segment's age from the clock of the node that began it, and bisected those times. Retention goes by the majority's dates.
- **Fix.** The warning looks at every segment. It also counts one whose own date or predecessor's date is beyond the limit, or which began in the future.
- **Tests.** `TestAClockThatWasAheadDoesNotSilenceTheWarningOfAPolicy`.
