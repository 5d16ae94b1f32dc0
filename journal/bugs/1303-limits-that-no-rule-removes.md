# 1303. Wrong memory, a lone wrong state, and a time that stays ahead

Open. 2027-01-09. These are K27, K28 and K105, from reviews. Nothing was built for them. Each has an argument that no rule removes it, and a test that is expected to fail.

## Wrong memory

Each answer leaves through one process, whose last check of it comes before the last use. A bit that flips between the two gives the very state in which that process would be had the other answer been true.
More checks move that moment, and do not remove it. `TestABitThatFlipsAfterTheLastCheckChangesNoAnswer` shows it. A caller that takes two sites' word, as the wallet does, is not fooled.
This does not cover flips in pointers, lengths or Raft's record of its followers, which more guards could make rarer.

## A lone wrong state

Two sites are behind the log, and two have damaged disks. If the fifth's state is right, we promise that payments go on and the replicas repair themselves: `TestTheOnlyStateThatIsLeftServesIfItIsRight`.
If it is wrong, in a way that its own sums miss, nothing that is left can rebuild the right one to compare. So a rule that waits in the second run waits in the first too, for good. `TestAWrongStateNeverBecomesTheOnlyOne` shows the second.

## A time that stays ahead

Three clocks that are a year ahead look like the end of a year's stop, after which payments must settle, and older ones be called expired. That is final, so the time cannot go back.
It could at best stand still, and the lead would last as long as the error. Meanwhile no payment would expire, and no outcome leave memory. [The design](../clocks-ahead.md) has the other options.
`TestTheClustersTimeIsRightSoonAfterItsClocksAre` shows the lead.
