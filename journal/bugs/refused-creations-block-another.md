# One team's refused creations keep another from creating its log

Found by a model testing access, a stall. **Fixed.**

- **How it showed.** A team repeated a creation that was refused, and another team's `log create` gave up after 30 s.
- **Cause.** Each refusal writes a mark that makes earlier attempts late, and all names shared 256 of those.
- **Fix.** From cluster version 5 each principal has its own 256. An attempt still heeds the common ones.
- **Tests.** `TestARefusedCreationMakesOnlyItsOwnPrincipalsLate`, in `internal/meta/metastore`.
- **Cost.** With access control, a creation that reads its marks makes one more read, and each principal that may create logs can leave 256 small keys in the store.
