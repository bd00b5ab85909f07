# A restore stops if two of its three initial members are older copies

Found by the restore stories, a stall. **Open.**

- **How it shows.** The new metadata store never comes up. `status` says to restore once more, and that succeeds. Nothing is lost by it.
- **Cause.** The initial members found the store before their witnesses speak. Each older disk then gets a new identity, and gives up its membership with the old one. Only a majority could give it another.
- **Not tried.** There was no time. A disk cannot just keep that membership, since a copy from just after the founding looks the same. Try comparing counts before the founding.
- **Test.** `TestARestoresStoreComesUpThoughTwoInitialMembersAreOlderCopies`, in `test/e2e`, which is marked.
