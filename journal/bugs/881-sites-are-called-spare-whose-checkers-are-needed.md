# 881. The status calls a site spare whose checkers are the only ones that work

Mended. 2027-01-09. It is X18 and X19 in the list of bugs at 1bac1a95, and broke A1 and A4.

## How it showed

An outside test of the operator's tools closed the checkers' ports at four sites to the validators. The status was healthy, and let site a reboot. Without it nothing settled.
The same followed when three sites' checkers restarted without the coin key in use.

## Cause

The status counted every checker whose admin port answered. So did the guards on revocation and removal, and `upgrade status` did not ask what the status knew at all.

## Fix

`Status.Spares` is the one rule. Two sites must be left with a validator that reaches the coordinators, and a checker whose key they have, and both must have the coin key. The status has validators ping the checkers, and a validator's report lists those that answer it.

- `sites_to_spare`, `--may-reboot`, `upgrade status` and `authority status` call that rule, with pings. `credential revoke` refuses a node that it shows to be needed.
- The map's leader leaves validators and checkers that could not do the work out of the reports for a revocation or a removal. It counts a validator towards requiring stamps only if that reaches its own site's checker. See [the decision](../choosing-the-facts.md).
- The alerts count the sites that have a validator, and a checker, that can do the work. PromQL cannot try every set of sites, so they do not see losses that take several blocked ways together. `KestrelWayBlocked` names each of those.

The same rules paged `KestrelNoMajority` for six hours after a drain, and for checkers, which need no majority. They now go by the groups that the map has in service.

## Tests

`TestASiteIsSpareOnlyIfPaymentsWouldGetStampsWithoutIt`, `TestPaymentsSettleWithoutWhateverTheStatusCallsSpare`, `TestStampsAreNotRequiredWhileAllValidatorsDependOnOneSite`, and two cases in `deploy/alerts_test.yml`. Both of the tester's scripts hold.

## Cost

A status sends one more ping for each pair of a validator and a checker. `upgrade status`, `authority status` and the revocation of a node take three seconds longer while a way is blocked.
A validator of 1bac1a95 names only the checker that it uses, so only that one counts for it.

## Attack

A second tester found three more, all now mended.

- The rule was content with one working validator, and a wallet needs two sites to agree. Two cases of `TestDiagnosis` now expect one site fewer to spare.
- Validators without the coin key tested with their old version, and their passes hid that no checker had it (`TestTestPaymentsOfAnOldCoinKeyShowNothing`).
- Our new alert had no series once every checker was dead, so nothing paged.

Two of that tester's leads are settled too. Replicas whose archives are away now count as voters in the alerts. And `remove-checker` and `remove-validator` were rightly refused, by our reading of the runs:
in one, the checker that would remain could call nobody, and in the other a leader of 1bac1a95 could reach none of the remaining nodes.

## The cure for the alerts

2027-01-10. PromQL cannot try every set of sites, so the rule now runs where it is written. A replica of the map that is scraped asks every node for its report, with the pings that have failed for that node's own metrics.
It exports `Status.SitesToSpare` as `kestrel_sites_to_spare`. `KestrelCannotLoseASite` and the dashboard go by the middle one of the five, so a replica that is cut off or stolen decides nothing.

| option | why not |
|---|---|
| Have cron run `kestrel status` for a text file. | It needs an operator's credential on the monitor's host, and is off unless somebody sets it up. |
| Only the map's leader surveys. | The figure would vanish with the map's majority, and rest on one site's word. |
| Delete the older alerts. | They name the group, and work while the map's replicas are down, or of an earlier release. |

It costs each node one more request from each of five replicas, at most every ten seconds, and only while those are scraped. The survey has its own connections, and does not count as a job's question.
The figure is one survey old. It has neither the status's test payments nor its call at each validator's API port, which show what the operator's own machine can reach. A node of an earlier release adds no pings to its report.

The test is `TestTheMetricsSpareNoSiteThatTheStatusDoesNot`, in which three sites' validators cannot reach the shard, and one case of `deploy/alerts_test.yml`.
