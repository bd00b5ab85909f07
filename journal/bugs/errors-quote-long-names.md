# Errors that are never read take a node far beyond `--memory`

SEC5, a crash. **Fixed.**

- **How it showed.** A reader of some prefix, or the admin of one log, made 60 calls with a name of 3 MiB and read no answer. A node with `--memory
  1GiB` held 2 to 3.6 GiB.
- **Cause.** Errors quoted the name whole, at four bytes for one, and each goes out twice. The memory guard counted responses but not errors.
- **Fix.** `api.Errorf` cuts the middle out of any message over 4 KiB. A log's name is checked before it is looked up, and a protocol's is quoted only
  in part. The guard counts a long error as it does a response.
- **Tests.** `TestErrorsThatAreNeverReadKeepANodeWithinItsMemory`, in `test/e2e`, with the heap policy that ships.
  `TestAnErrorThatQuotesAHugeNameIsShortAndKeepsItsAdvice`, in `api`.
- **Cost.** An error's message has at most 4 KiB.
