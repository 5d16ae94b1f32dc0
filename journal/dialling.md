# Dialling without a name server

2027-01-08. The bug is [221](bugs/221-every-connection-needs-a-name-server.md).

## The problem

Go looks a name up for each connection, keeps no answers, and waits five seconds for a silent name server before it asks the next. Name servers stand at the sites. So losing a site could stop new connections just when a failover needed them.

## Options

| option | why not, or why |
|---|---|
| Tell operators to use addresses, or a caching resolver. | It is no default, and a cache is empty after a power cut. |
| Put addresses in the map. | A name may have another address at each site, and a caller needs an address to fetch the map. |
| Keep answers for their time to live. | It ends during a long outage. Go's resolver does not give it either. |
| **Keep the last answer for ever, dial it at once, and look the name up meanwhile.** | Chosen. TLS checks who answers, so an old address can only cost time. |

## Details that mattered

- **An address can take a connection and be wrong,** if another host has been given it. The dialler does not see TLS fail. So the name's present addresses go first, and the one that last worked follows after 250 ms.
  A command may dial only once, so the first dial of a name waits up to 100 ms for the answer.
- **A node may first need a host during the outage.** So each process looks up every host of the map, and not only those that it dials.
- **A new caller has no addresses.** If the system's resolver has not answered in 50 ms, every name server is asked at once. Go does not list them, so three of its resolvers each refuse to dial all but one.
  Parsing `resolv.conf`, or taking a DNS library, would have repeated its rules for search domains.
- **A refused connection fails at once,** and does not wait for a silent look-up. Otherwise a restarted node would be found five seconds late.

A program that imports `client` remembers addresses while it runs, and writes no file.

## Measurements

These are the scenes of `internal/lab/accidents`, once each on three busy cores. The time is that of a whole `kestrel mint`, which takes about 0.2 s in the calm.

| lost | who depends on names | bccdaaf2 | now |
|---|---|---|---|
| the leading site, with the first name server | nodes and caller | 15.8 s | 0.49 s |
| the same, and the caller has saved nothing | nodes and caller | | 0.48 s |
| the same | nodes only | 5.7 s | 0.51 s |
| two sites, with both name servers | nodes and caller | fails | 0.53 s |
| the same | nodes only | fails | 0.48 s |
| the same, after a third site's nodes restart | nodes and caller | | 0.58 s |

When one host took a new address and another took its old one, the cluster was healthy again within seven seconds.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A name server is needed only to find a host that is new, or whose address has changed. Nodes and commands remember addresses in `addresses.json`, which is safe to delete.
