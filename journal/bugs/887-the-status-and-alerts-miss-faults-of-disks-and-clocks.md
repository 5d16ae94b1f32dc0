# 887. The status and the alerts misjudge some faults of disks and clocks

Mended. 2027-01-09. Outside tests of the operator's tools and of disks found them.

| how it showed | cause and fix | test |
|---|---|---|
| With two clocks an hour fast and one validator down, the status was critical while payments settled, and blamed the right clocks. This is one cause of K31. | Of four clocks it took the later of the middle two, and the test payments were too early. Each site now has one vote, and the asker's clock breaks a tie, as a client's does. | `TestTheAskersClockDecidesBetweenTwoSitesAndTwoOthers` |
| So it was with two fast clocks, while two other sites were away. | The asker's clock now chooses among all that could be the middle one of five. | `TestTwoFastClocksOfThreeDoNotOutvoteTheThirdAndTheAskers` |
| A full disk raised no alert while a unit kept restarting the node. | Each restart began the alerts' waits again. `KestrelDiskFull` and `KestrelNodeRestarting` look back instead. | in `deploy/alerts_test.yml` |
| After a restore, with two sites' coordinators down, test payments were "expired" and the status was critical. | Their expiry ignored how far the cluster's time was ahead. Validators now report that. | `TestTestPaymentsGoByTheTimeThatValidatorsTell` |
| With one slow clock any two sites could be lost. Without two others, payments waited ever longer as "too early". | The group's time is the third highest clock. A coordinator's replica with a slow one is now not spare. **The growing wait itself is not mended.** | a case of `TestASiteIsSpareOnlyIfPaymentsWouldGetStampsWithoutIt` |
| A retention was dated a year ahead by two fast sites and the operator's machine (913). | The map's leader now lowers the date to what three sites' clocks have reached. | `TestTwoFastClocksAndTheOperatorsDoNotDateARetentionAhead` |

The group's time cannot pass that slow clock: its replicas hear just what they would if the other two were fast, and S8 forbids following those. That is three faulty sites, so no promise covers it.
`TestOneSlowClockBesideTwoLostSitesDoesNotHoldTimeBack` shows it. Validators could tell providers the slower time, which is not built.

A second tester checked the alerts' rules, and found nothing. The fixes for clocks were not attacked.
