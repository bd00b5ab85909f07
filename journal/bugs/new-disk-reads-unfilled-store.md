# With an own etcd, a node on a new disk serves from a store that a restore has yet to fill

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** A node with an empty directory was started while the restored node that had begun to fill the store was down. It answered `NO_SUCH_LOG` for a log that the backup had.
- **Cause.** Only a node that had been restored waited for the filling. With the embedded store the others learn of the backup from the charter, and with an own etcd nothing told them in time.
- **Fix.** With an own etcd, every node waits while the key `restore` says that the filling is under way. In an empty store it writes that key itself, so that a restore which begins at the same moment is refused, as one that came later already was.
- **Tests.** `TestANodeThatWasNotRestoredWaitsUntilAnOwnEtcdHasBeenFilled`, in `test/e2e`, and `TestAnEmptyStoreGoesEitherToARestoreOrToANewCluster`, in `internal/meta/metastore`.
- **Cost.** Two reads at each start, and one key in a new cluster's etcd. A node on a new disk that starts before every restored one still founds a new cluster there, as it cannot know of the restore.
