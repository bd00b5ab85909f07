# Upgrades, admission, networks and settings, attacked

A tester who had not written this code ran it as real processes on one machine, in network namespaces, starting at `e0334f67`.
"Under load" means one or two runs of `switchyard bench` at 300 appends a second, which read everything back. None found a violation.

## What broke

| Find | Page |
|---|---|
| A node forgot `node vouch` two seconds after a restore | [vouch-forgotten](../bugs/vouch-forgotten.md) |
| After a confirmation that was cut short, nothing said that the way back was closed | [confirmation-cut-short](../bugs/confirmation-cut-short.md) |
| `1,5GiB`, negative and zero amounts, and lists with spaces were misread | [settings-misread](../bugs/settings-misread.md) |
| A maintenance page passed for an empty bucket | [web-page-is-empty-listing](../bugs/web-page-is-empty-listing.md) |
| Python could not use TLS with a name that ends in a dot, and a node logged no failed lookup | [silent-name-server](../bugs/silent-name-server.md) |
| An etcd that refused reads was said not to answer | [own-etcd-fills-unnoticed](../bugs/own-etcd-fills-unnoticed.md) |
| A node that was not admitted, and a partly failed `access confirm`, named no cause | [retired-key](../bugs/retired-key.md), [restore-revives-token](../bugs/restore-revives-token.md) |
| nginx's defaults refuse a large append, and TLS 1.3 towards a node | Its settings are now in [the manual](../../docs/production.md#proxies) |

## What held

- **Upgrades, under load.** Five nodes rolled from `110b5a70`, back, and forward again, once with TLS and once on etcd 3.4.23. In between they archived, trimmed, reset a fence and accepted a lost end. Retries kept their positions throughout.
  In ten rounds one to three of three nodes were killed inside `upgrade confirm`, and started with the older build. The version never rose while one of those ran. Afterwards that build was refused on its disk, on an empty one, and for a backup.
- **Admission, under load.** A member that missed `node admit`, wiped disks and a late joiner all served, and refused a certificate that had not been named. Two runs of `verify --secure`, of 90 s each, had restores, rehearsals and accepted losses among their faults.
- **Joins, under load.** 16 kills came within 300 ms of a joining member's first write of its log, in both embedded etcds. Each healed within 10 s.
- **Proxies.** Both clients worked through HAProxy 2.6 in TCP and HTTP modes, with and without TLS, and balancing over three nodes.
- **Names, under load.** Each name had five dead addresses before its live one, and every proxy variable was set. A node moved, and its old address fell silent.
- **Buckets**, against a mock. Throttling, expired credentials, a missing bucket, a gateway's 404 and bodies cut in half lost nothing, and `status` gave the cause.
- **Formats.** Empty, binary and 1 MiB entries passed through `read --json` and `append --format json`. Of 26 ways to save or damage a config file, none was misread.

## What was left

- The dry run of `log accept-loss` does not say that an archive is only out of reach, as with expired credentials. `status` does not advise the command then.
- A read of such an archive named its cause with the default timeout, but not with one of 8 s.
- A node whose name also had another node's address, which the manual forbids, took 16 s to be healthy after a restart. A failed TLS handshake does not send an address to the back.
- If the node that `upgrade confirm` retries at has gone back meanwhile, the error is only "unknown method".
- `calls.go` and `join.go` stay as they are. etcd's server configuration has no field for its peers' dialer or proxy.

## The tests that were changed

The changes to existing tests in `e9e5fa30`, `5e13aa31`, `5ad962e3`, `fc433479`, `7d371b98`, `3b619a5b`, `5ae6e5e7` and `9b69d73f` are as strict, or went with the code that they tested. `112b93be` changed none, and the tiers of `4b745443` leave none out of CI.
`ce701fee` had replaced the check that gRPC bounds what a node receives. That is back, at the new limit.
