# A lease ends while full disks keep its holder from renewing

DB17, a wrong answer. **Fixed.**

- **How it showed.** It was found by reading. With appends held up and tail checks passing, a lease that fell due was ended as soon as appends flowed
  again, with no grace.
- **Cause.** A replica judged whether holders could renew by a tail check. The expiry that it then proposed queued beside the renewals, and raced with
  them.
- **Fix.** It judges by an empty command, which goes the way that a renewal does, and proposes an expiry only once that has been applied. See
  `DB.expire` in `configdb/upkeep.go`.
- **Tests.** `TestALeaseThatFallsDueWhileOnlyAppendsAreBlockedGetsItsGrace`, in `configdb`.
- **Cost.** While some lease is within about half a second of its end, each replica appends up to 20 commands of 21 bytes a second.
