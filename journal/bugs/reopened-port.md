# After a port was closed to one side, nodes stayed cut off for as long again

CORE4, a broken promise. **Fixed.**

- **How it showed.** A firewall dropped what was sent to one node's mesh port for 32 s. It was opened, another node died, and an append waited 25 s for a majority that had nothing between them.
- **Cause.** Links were reset only when nothing at all came from the peer. Its own connections still arrived, so the dead ones were left to TCP's backoff.
- **Fix.** A connection to a peer fails once the peer has taken nothing from it for 5 s (`TCP_USER_TIMEOUT`), with or without TLS, and is dialled again each second.
- **Tests.** `TestALogServesSoonAfterAClosedPortIsOpenedAgain`, in `test/e2e`. It needs `nft`.
- **Cost.** A peer that reads nothing from a full connection for 5 s loses it too. Only Linux has the option.
