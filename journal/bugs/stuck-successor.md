# A successor that is stuck says for ever that it is working, and nobody takes over

Found by reading the code, a hang. **Fixed.**

- **How it showed.** In the simulator. A node's write of its successor timed out, its watch then showed that the write had won, and it heard no more from the metadata store. When the sequencer restarted, the log took no appends for as long as that lasted.
- **Cause.** The node asks the store without end what became of its write. Its successor is Invited meanwhile, and so answered that it was working, and every other node left the log to it.
- **Fix.** A successor that has been Invited for 10 s, or longer while disks are slow, no longer says so, and is ended. The later steps had bounds already: each read of a replay has a timeout, and so has the begin.
- **Tests.** `TestASuccessorThatIsStuckIsNotWaitedForWithoutEnd`, in `test/sim`.
- **Attack.** The successor's ports for the store were cut, and the old sequencer restarted. Nothing broke, but the limit of 10 s was not seen to fire.
- **Cost.** None.
