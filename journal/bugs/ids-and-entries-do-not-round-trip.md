# A log's ID does not survive jq, nor a binary entry the command line

Found in a review, misleading answers. **Fixed.**

- **How it showed.** `jq` 1.6 rounded `log_id`, and a read with that said that the log had been deleted. `read | append` made two binary entries four, and `read --json | append --json` stored the envelopes.
- **Fix.** Answers repeat each ID as a string in `NAME_str`, and requests take both forms. `append --format json` reads what `read --json` prints.
  Making `log_id` itself a string, or letting `--json` choose the input too, would have broken documented programs.
- **Tests.** `TestALogsIDIsAlsoAStringWhichRequestsTake`, in `internal/serve/httpapi`, and `TestAnyEntryPassesThroughTheCommandLineInJSON`, in `test/e2e`.
