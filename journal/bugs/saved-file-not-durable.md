# A metadata backup that was confirmed as saved does not outlast a power cut

Found by a model testing the operator's tools, a loss. **Fixed.**

- **How it showed.** `metadata backup` said "saved", and its volume lost power a second later. Only a hidden temporary file was left.
- **Cause.** The file was synced and renamed, but its directory was not synced. `certs` wrote its keys and made their directories in the same way.
- **Fix.** Both commands sync each directory in which they have made a name.
- **Tests.** `TestACommandSyncsTheNamesOfTheFilesThatItSaves`, in `test/e2e`. It watches the directory with inotify, and cuts no power.
- **Cost.** The commands need to read the directory, as well as to write there.
