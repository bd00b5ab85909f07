# Brackets in a data directory's name stop a restart

Found in a review by a model, an outage. **Fixed.**

- **How it showed.** A cluster under `ssd [1]/` worked until all its nodes restarted. Every member was then held back, because "its data is gone".
- **Cause.** Three readers of etcd's write-ahead log put the directory's path into a `filepath.Glob` pattern, and ignored its errors. Two of them took "no file" for an empty member.
- **Fix.** One function lists the directory, and reports what fails. `verify` had the same slip in two places.
- **Found by its tester.** `file:///mnt/disk#2` named `/mnt/disk`, without a word, and likewise with `?`. The command line now refuses both. Package `blob` still opens such a URL, since a chain may hold one.
- **Tests.** `odd_paths_test.go`, in `test/e2e`.
