# A restore without one machine gave up the entries of a log that had only just been made

Found in a review, a loss. **Fixed.**

- **How it showed.** A log was made and took an append, and then the metadata store was lost with the log's sequencer. The restore left the log read-only, "because n1 may hold a later part of it".
  With that machine gone for good, only an accepted loss let it go on, and that moved the acknowledged entry to a file.
- **Cause.** To do without one machine, a restore must know that the log has never had just one replica. It took that only from the nodes' manifests, and none named the log yet.
  The window is one save of a manifest. It grew to 100 µs for each log while new logs shared a save (`fe2f2517`, withdrawn in `13b58e40`), and a scenario with 400 logs then met it with no other fault.
- **Fix.** The description of a log's first segment counts too. No swap makes that segment, so its layout is the one that the log was made with.
- **An option that lost.** To have `log create` wait for two manifests would bring back a whole save for each new log, and another client can append before that call returns.
- **What is left.** Such a log is disabled until `log confirm`, since no node remembers it. It then goes on with every entry.
- **Test.** `TestARestoreWithoutOneMachineKeepsALogThatNoManifestNamesYet`, in `test/sim`.
