# The runbook's rescue backup fails on a cluster with TLS

A model testing the operator's tools, a wrong document. **Fixed.**

- **How it showed.** `metadata backup --store-lost` gave up if it was run 15 s after the majority was lost.
- **Cause.** A minority of the nodes refuses every access token after 10 s. The documents' test runs the command at once.
- **Fix.** The step and the command's help name `--as-node`.
- **Test.** `TestProductionAndRunbooks`, in `docs`, runs the new step. It does not wait the 10 s.
