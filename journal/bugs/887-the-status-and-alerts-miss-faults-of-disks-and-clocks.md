# 887. The status and the alerts misjudge some faults of disks and clocks

Mended. 2027-01-09. Outside tests of the operator's tools and of disks found them.

| how it showed | cause and fix | test |
|---|---|---|
| With two clocks an hour fast and one validator down, the status was critical while payments settled, and blamed the right clocks. This is one cause of K31. | Of four clocks it took the later of the middle two, and the test payments were too early. Each site now has one vote, and the asker's clock breaks a tie, as a client's does. | `TestTheAskersClockDecidesBetweenTwoSitesAndTwoOthers` |
| So it was with two fast clocks, while two other sites were away. | The asker's clock now chooses among all that could be the middle one of five. | `TestTwoFastClocksOfThreeDoNotOutvoteTheThirdAndTheAskers` |
| A full disk raised no alert while a unit kept restarting the node. | Each restart began the alerts' waits again. `KestrelDiskFull` and `KestrelNodeRestarting` look back instead. | in `deploy/alerts_test.yml` |
| After a restore, with two sites' coordinators down, test payments were "expired" and the status was critical. | Their expiry ignored how far the cluster's time was ahead. Validators now report that. | `TestTestPaymentsGoByTheTimeThatValidatorsTell` |
| With one slow clock any two sites could be lost. Without two others, payments waited ever longer as "too early". | The group's time is the third highest clock. A coordinator's replica with a slow one is now not spare. | a case of `TestASiteIsSpareOnlyIfPaymentsWouldGetStampsWithoutIt` |
| A retention was dated a year ahead by two fast sites and the operator's machine (913). | The map's leader now lowers the date to what three sites' clocks have reached. | `TestTwoFastClocksAndTheOperatorsDoNotDateARetentionAhead` |

[Bug 1641](1641-slow-clock-holds-time-back.md) mends that growing wait, which we had first argued that no rule could.

A second tester checked the alerts' rules, and found nothing. The fixes for clocks were not attacked.
