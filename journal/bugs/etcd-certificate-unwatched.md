# `status` gives no warning before `--metadata-certs` expire

A model testing the operator's tools, a missing warning. **Fixed.**

- **How it showed.** The certificate for an operator's own etcd was about to expire, and `status` was silent.
- **Cause.** A node watched only the certificates of `--certs`.
- **Fix.** It also watches the certificate and the authority in `--metadata-certs`, with or without TLS of its own. The certificate that etcd itself shows is not among the node's files, and is for its operator to watch.
- **Test.** `TestTheCertificateForAnOperatorsEtcdIsWatchedToo`, in `test/e2e`.
