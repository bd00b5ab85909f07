# An updated secret keeps etcd members from starting

Found in a review by a model, a stall. **Fixed.**

- **How it showed.** With the certificates' directories emptied, as the kubelet does to a directory of a secret that is mounted by `subPath`, `log create --protocol etcd` timed out. `status` showed nothing.
- **Cause.** etcd read the files each time that a member started, for transports whose handshakes the node makes anyway.
- **Fix.** etcd is given no files. `status` warns with `CERTIFICATE_UNREADABLE`. The manifest mounts single files, which keep their contents when the secret changes. No kubelet has tried that.
- **Not chosen.** A copy for etcd in the data directory would put the key into every snapshot of the disk.
- **Test.** `TestMembersStartThoughTheCertificatesFilesHaveGone`, in `test/e2e`.
