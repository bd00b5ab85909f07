# A restore stops if two of its three initial members are older copies

Found by the restore stories, a stall. **Partly fixed.**

- **How it shows.** The new metadata store never comes up. `status` says to restore once more, and that succeeds. Nothing is lost by it.
- **Cause.** The initial members found the store before their witnesses speak. Each older disk then gets a new identity, and gives up its membership with the old one. Only a majority could give it another.
- **Fix.** The initial members [compare their counts](../../node/founders.go) first, and none founds the store until each older disk has a new identity and a new ticket. Two that refute each other are left to their witnesses.
- **Rejected.** To let a refuted disk keep its membership. A copy from just before the founding looks the same, and its member would vote twice.
- **Still open.** The store stops as before if only a node that is no initial member knows better, as when all three are copies of one moment. The founders cannot wait for that node, which may be gone. There was no time to have them found the store again by themselves.
- **Cost.** An optional field in the node info.
- **Tests.** `TestARestoresStoreComesUpThoughTwoInitialMembersAreOlderCopies`, in `test/e2e`. The marked one is `TestARestoresStoreComesUpThoughAllInitialMembersAreOlderCopies`.
