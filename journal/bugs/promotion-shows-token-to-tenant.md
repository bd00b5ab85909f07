# `log promote` shows the operator's token to an address that a tenant chose

Found by a model testing access, a hole in access. **Fixed.**

- **How it showed.** A team gave its database replica's address as its standby's source. An operator's promotion sent the token for the source's cluster there.
- **Cause.** The command kept only the standby's cluster's credentials from the recorded endpoints, and any certificate of the authority passes for a node's.
- **Fix.** The recorded endpoints are used only without any credentials. Otherwise the command names them, and asks for `--source-endpoints`.
- **Tests.** `TestAPromotionNeedsAdminOnTheSource`, in `test/e2e`.
- **Cost.** With access control, a switch-over between clusters takes one more flag.
