# A StatefulSet that has shrunk cannot grow again

Found in a review by a model, a stall. **Fixed.**

- **How it showed.** A sixth pod was retired, removed, and added again with a new volume and certificate. It never joined, and its log advised `node admit`, which was refused.
- **Cause.** The node had the pod's name, and a retired name is never used again. The others only hung up, and the node guessed why.
- **Fix.** A node without `--name` takes the name in its certificate, and `secret.sh` gives an added pod the next free name whenever it has no volume. A pod with a volume keeps the name in the applied secret. The HTTP port answers a retired or unadmitted node with the reason, which that node logs.
  It does not exit, since a retired machine could give the same answer.
- **Not chosen.** A name that the node draws for each new volume would be in no certificate. To admit the old name with a certificate newer than the retirement would let any routine renewal undo a retirement, and would trust the issuer's clock.
  So whoever issues certificates in another way still has to choose a new name.
- **Test.** `TestARetiredNodeIsToldSoAndItsPlaceTakesANewName` and `TestTheSecretGivesAPodThatReturnsWithoutAVolumeANewName`, which has a stand-in for `kubectl`, in `test/e2e`.
