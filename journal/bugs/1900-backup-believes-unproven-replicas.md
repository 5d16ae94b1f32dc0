# 1900. A backup that lacks payments calls itself current

Mended. 2027-01-09. An outside test of the operator's tools found it.

A backup heard only three replicas, of which two lagged and one had been wiped or put back. It took the furthest for the log's end, so `verify` claimed about 190 payments that a restore lacked.

A replica now says whether it is unproven, and only proven ones show where the log ends. So a backup is behind while its group waits for proof. Replicas of 1bac1a95 do not say, and are believed as before.

`TestAnUnprovenReplicaDoesNotShowABackupWhereTheLogEnds` failed before. The finder's script holds on real processes, with one site wiped and with one put back.

An attack ran it again with one site wiped, one put back and three put back, and all held. It found [bug 2020](2020-backup-believes-a-replaced-host.md), where the third replica is proven but has lost its vote. By reading, a backup of 1bac1a95 ignores the new field.
