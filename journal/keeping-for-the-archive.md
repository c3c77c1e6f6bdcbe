# Members keep what the archive lacks

Superseded by [one-number](one-number.md).

A member used to delete by its retention alone, so the archive had to fetch each file in time. It also never fetched the files that it would keep for an outage.

Now a member has one edge for each kind of file. It keeps all from that edge on, and fetches all that it lacks from there. Three things move the edge back: its own outages, the outages that other members tell it of, and the first file that the archive lacks.

The archive tells each member its missing runs once a second, under its credentials. A member skips the files that it lacks too, since a gap would otherwise stop expiry for ever.
It stores only the archive's address. After a restart it keeps all that it has until the archive calls again. A new member inherits the other members' word, stores the address and passes both on. The word of a member that the archive has called replaces an inherited one.

## Options

| Option | Outcome |
|---|---|
| Take outages from the stints alone, and delete the guess from the pace of pages | Not built. A partition with no restart begins no stint. Stints decide only which missing files count as a gap, since the guess also takes quiet pages for an outage |
| Members ask the archive | Not built. An answer at an address is not authenticated, and could fill their disks |
| Let members adopt each other's marks as their own | Not built. A stale mark would circulate, and nothing would expire |

## What it costs

A member's disk grows for as long as the archive is down, until 256 MiB are free. An archive that follows only relays of the operator's own must also reach the members, or they keep nothing for it.
