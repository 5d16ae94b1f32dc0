# Sealing outcomes around payments in doubt

2027-01-09. Current. See [bug 1085](bugs/1085-absent-shard-stops-a-coordinator.md).

A payment that waits for an absent shard kept all later outcomes in memory. Only the last option was built, and the sizes are computed.

| option | for | against |
|---|---|---|
| Seal buckets out of order, and keep those with a doubt in memory. | Nothing is left afterwards. | Files, volumes, the journal and the checks against flipped bits all rely on order. The open buckets can hold a whole window of outcomes: 25 million at the peak. |
| Put a late outcome into a later bucket, and note which. | It needs almost no memory. | A look-up must read several files, of which some are not complete. |
| Always seal up to log time, with a table of late outcomes. | It needs no decision by the leader. | Any client could fill the table, by payments that expire as they are admitted. |
| Seal only when memory is full, with that table. | In ordinary running the table is empty, and nothing changes. | The table stays, and so has a bound. Its path is seldom run. |

Replicas differ in how many outcomes they have in memory, so the leader decides, and logs it.
