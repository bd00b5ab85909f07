# Fixed seeds, and a sweep

- **Problem.** Tests that drew a new seed in each run failed the checks before a merge by chance, while no seed that had once failed was run again. And no random seed had a busy loop.
- **Choice.** The checks use fixed seeds, and `make sweep` draws new ones.

## Busy loops

`loop.Busy` changes the spacing of batches, when replicas relay, and when witnesses are asked. One scenario set it.

| Option | Outcome |
|---|---|
| Draw it in every plan | Not built. One more draw gives every recorded seed another course |
| A flag, like `-restores` | Not built. The journal shows that flags get lost: many recorded seeds do not say whether they had that one |
| **Seeds from 10^12 on are busy** | Chosen. The number alone replays a run. The full traces of nine lower seeds were the same before and after |

Few ordinary plans have five nodes, the `fast` rule and batches close together, which the busy branches need, so busy plans favor those.
Of the first 100, a busy sequencer sent batches in 96, asked for firm acknowledgements in 35, and relayed for a queue on its link in 4. Go's coverage showed every branch on `Busy` in the sequencer and in `quorum`.
The mesh's branch is not simulated. A busy loop here is no slower than another: only its answer to `Busy` differs.

## The seeds that have failed

A seed means a workload only with the generator of its time. The recorded failures were drawn by ten versions of it. So each old generator was built from git and asked for its plans,
and [the plans themselves](../test/sim/testdata/failed_seeds.jsonl) are kept: 126 of them, which take 144 s of processor time. [One still failed](bugs/restore-question-flickers.md). The first sweeps added [five more](bugs/older-disk-passes-unnoticed.md).

These could not be pinned:

- **The course of a run.** Any change to the engine reorders its events, so a pinned plan is the same kind of run and not the same run. The scenario of each bug is its proof.
- **The commit, where the journal names none or one that a rebase replaced.** The generator is then that of the commit which first mentions the seed.
- **`-restores`, where the journal does not say.** A seed whose story has a restore, or whose sweep often had that flag, loses the store at least once.
- **The deduplication limits of the 15 oldest plans**, which were of another design. They have the nearest of today's.
- **Seeds that were counted but not named,** such as most of the 42 in [one sweep](runs/sweep.md), and those of the first stories of restores.
- **Seeds of `verify` and of the recorder.** They take minutes on real processes, some on many machines, and do not replay.

## The other tests

Package `randtest` gives one seed to rapid, `TestChaos`, the comparisons with etcd and the tests that drew from Go's global generator, which cannot be seeded. Each function has a stream of its own, so a test's draws do not depend on which tests run beside it.
`TEST_SEED` replaces the seed there, and in the Python and Rust tests. On real nodes a seed fixes the draws but not the timing.

Still drawn anew are names, ports and bytes whose values do not matter, the product's own jitter, the load of `bench`, and which packets `verify`'s bad links harm.
