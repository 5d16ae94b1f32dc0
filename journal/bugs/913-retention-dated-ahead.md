# 913. A retention that is dated ahead lets a later leap delete outcomes

Mended. 2027-01-09.

## How it showed

An outside test of clocks set a retention while the map's leader and the operator's machine were a year fast. After they had been corrected, three coordinators' clocks were a year ahead for 8 s. Payments of half a minute before were then "too old to say".

## Cause

The pruner's clock moves by measured time, but at every entry it was also raised to the retention's date. While that date lay ahead, only the hosts' clocks held it back.

## Fix

The clock is set once, and never beyond log time or the host's clock. It then runs on by measured time alone, also while there is no retention, so no later date is needed.
The test is `TestARetentionThatIsDatedAheadLetsNoLaterLeapPruneEarly`.

## Cost

The time in which a coordinator had no leader is never made up, where a new retention used to do that. Once a retention has been set, one entry a second has five more bytes for good.

## At level 0

A log of level 0 cannot pass the clock on. So before `upgrade finalise`, a leader that is elected during such a leap still took the wrong date.
With no record of measured time, that leader cannot tell a leap from a long stop. So a node now shows its coordinator no retention at level 0 (`TestNoCoordinatorOfTheBaseLevelIsShownARetention`).
The cost is that such a cluster's disks grow from its upgrade until `upgrade finalise`.

## Attack

The first script holds. A tester showed the cost above: after an outage, a shorter period deletes less than its command says, by the length of that outage. That is not mended.
