# An earlier release restores too little of a backup with tags

Found by a model testing the operator's tools, a wrong answer. **Fixed.** It was never released.

- **How it showed.** `log restore --before 900` of `94f429be` restored 1 entry of a backup with tags in one run, and 845 in another. It promoted the log there, and exited with 0.
- **Cause.** A run with tags has 2^30 added to its batch size, so that an older node refuses it. The older command took that for the size, and so rounded the end down to the start of the run.
- **A wrong guess.** That command passes tags on as unknown fields, so a whole restore was right, and a test said so. Nobody had tried a part of one.
- **Fix.** A part with tags begins with an empty piece, which earlier releases refuse. The manifest then has format 2, so they say that a later version is needed.
- **Rejected.** The format alone is not enough: a copier that is killed after the part and before the manifest leaves it at 1. The older command then calls that part damaged.
- **Cost.** Earlier releases restore nothing from such a backup, not even what precedes its first tag.
- **Tests.** `TestABackupShutsEarlierReleasesOutFromItsFirstTagOn` in `internal/logcopy`, and `TestTheEarlierBuildDropsNoTag` in `make upgrade-check`.
