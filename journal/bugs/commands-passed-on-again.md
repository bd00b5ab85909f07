# After a loss, replicas pass the same commands on again and again

Found by a model testing the database, a stall. **Fixed.**

- **How it showed.** Seven replicas had stopped apart among puts of 1 MB. On starved cores they were still recovering after 25 s, and had appended 145 MiB. Nothing was lost.
- **Cause.** A stuck replica asks in every round. Each replica that was further on answered every ask, with up to 8 MiB that all the others had to read.
- **Fix.** At a gap the furthest answers first, and each of the others a round later, if it is still asked. No replica repeats an answer before it has been asked five more times.
  In eight such losses on four cores, all served within 2.8 s of being resumed. The earlier runs had other cores, so the times do not compare.
- **Test.** `TestLostCommandsAreNotPassedOnAtEveryAsk`, in `replica`.
- **Cost.** An answer that is lost is repeated after half of `--recovery-delay`, and not a tenth. Replicas beyond the gap all answer the first ask.
