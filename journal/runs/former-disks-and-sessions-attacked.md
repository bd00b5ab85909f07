# Former disks, the oldest version and TLS sessions, attacked

A model that had written none of these changes attacked them. Each fix has a test that failed without it.

## What broke

| Attack | Result |
|---|---|
| A new disk answers its peers, but its write to the store is held up. Then the former disk is put back, and the store and one machine are lost | **An acknowledged entry was lost**, in the simulator. [Fixed](../bugs/former-disk-passes-for-intact.md) |
| Three nodes, once restored. A disk is replaced and put back, while one other node saves no manifest | The disk was admitted on one node's record. Fixed |
| Five nodes, two of them long dead. A third is emptied | It never took copies, where it had before. Fixed |
| A Go client with a session dials a host that the node's certificate does not name | It was served, on real processes. So it was under an expired certificate or another authority, and with an empty host. [Fixed](../session-tickets.md) |

## What held

- **Restores**, in the simulator: three and five nodes, with up to two tried on blank disks first, with and without a dead one, each cut short at four moments and repeated. None waited for more than a vouch.
- **Emptied nodes** beside one dead one, on four and five nodes. On three, an emptied node takes no copies until the dead one returns or is retired, and `status` says so.
- **A confirmation of version 3 that 0.2.1 had cut short**, on real processes that 0.2.0 had founded. The directory that had not been prepared was refused. A prepared one stopped with the same advice, once it could read the store.
  Release 0.2.1 then went on with all of them, and the upgrade could be finished with every entry.
  Two limits remain. A prepared directory is opened, so its bytes change. And if all the nodes are upgraded at once, the prepared ones wait for the refused one, and only its error says why.
- **A revoked token** was refused at the node to which its client moved.

## The tests

The tests of two refusals needed release 0.2.1, so CI skipped them: the store's of a new node, and the copier's of a promoted log. Each now also has a test that needs no older build.
