# 887. The status and the alerts misjudge some faults of disks and clocks

Mended. 2027-01-09. Outside tests of the operator's tools and of disks found them.

| how it showed | cause and fix | test |
|---|---|---|
| With two clocks an hour fast and one validator down, the status was critical while payments settled, and blamed the right clocks. This is one cause of K31. | Of four clocks it took the later of the middle two, and the test payments were too early. Each site now has one vote, and the asker's clock breaks a tie, as a client's does. | `TestTheAskersClockDecidesBetweenTwoSitesAndTwoOthers` |
| A full disk raised no alert while a unit kept restarting the node. | Each restart began the alerts' waits again. `KestrelDiskFull` and `KestrelNodeRestarting` look back instead. | in `deploy/alerts_test.yml` |
