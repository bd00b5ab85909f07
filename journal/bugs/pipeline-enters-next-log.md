# A pipeline enters the next log of its name

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** A log was deleted and made again. The old leader's append failed, and its second try landed in the new log, where its higher fence shut out the new leader.
- **Cause.** Go and Python forgot the log's ID after one `NO_SUCH_LOG`, and `verify` allowed that. In all three clients, `Lead` also took the fence from one tail check and the log's ID from a later one.
- **Fix.** A pipeline belongs to the log that it finds at its first send, and keeps the ID, also when it is resumed. `Lead` keeps to the log whose fence it read.
- **Tests.** The conformance cases `pipeline/next-log` and `fence/next-log`. `verify` now resumes a pipeline whose log is gone, and fails if that lands.
- **Cost.** A program that means to go on in the new log must make a new writer.
