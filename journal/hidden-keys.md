# Hiding the keys of a store's rows

2027-01-09. Current.

**Problem.** A store's values were sealed, but bbolt's keys showed names, addresses, amounts and references ([1010](bugs/1010-restore-beside-an-open-phrase.md)).

| option | why not |
|---|---|
| Keyed hashes of the names in each key. | Owners are listed in order, a salvage reads names from keys, and every mirror would need converting. |
| Encryption that keeps the order. | The order of a million names gives most of them away. |
| One sealed value for each section of 32 rows. | One damaged bit would take 32 rows from a salvage. |
| **File each row under its section's number, with its key encrypted.** | It is a second layout. |

Only the last was built. Every read already checked a whole section against the tree of hashes, so that tree, sealed, can hold the order. Nothing above package `kv` changes, and nor does the mirror.

A store with no passphrase keeps the plain layout, since anyone can unseal it. A released store is converted only by `wallet passphrase` or a restore, so that earlier programs can still open it during an upgrade.

**Cost.** With 20,000 owners the store went from 26 to 28 MiB. At 300 payments a second the service took 2.6 to 2.7 ms of processor for each, against 2.5 to 2.7. It has not been measured at its peak.
Earlier programs call such a store damaged. The file still shows how many rows there are, their lengths, and which are neighbours.
