# Open defects

2027-01-05, since b6a3db1. Current. This page lists what is known to be wrong, missing or unmeasured, worst first.
A test marked † fails, and runs only with `-tags long,findings`. [The guarantees](../docs/guarantees.md) state the limits exactly.

## Money can be lost, or an answer can be wrong

1. **There is no backup, restore, key rotation or upgrade without stopping.** Losing three of a group's five disks stops it for good.
   So does copying three of its directories to new disks during one stop (`TestAdvThreeMovedDirectories` †).
2. **One stolen node credential can take every coin,** forge votes, destroy a group, or have a shard removed with its coins. The `TestKnownLimitStolen…` tests carry out two such thefts.
3. **A block-level clone of a machine, in a partition, can spend a coin twice** (`TestLimitABlockLevelCloneInAPartitionMakesASecondLeader`).
   A disk that goes back without a trace can lose a payment if two other sites are faulty too.
4. **A follower that wrongly still holds a spent coin confirms a second spend at its own site.** The leaders reject it, so no money is made
   (`TestSpentCoinThatOneFollowerStillHoldsIsNotConfirmedAtItsSite` †). **Two flipped bits in one stored outcome** make one replica call a rejected payment confirmed,
   since that answer has no witness (the simulator's seed 109976 at 6cd69ac).
5. **A leader's working state has no witness.** One flipped bit in the name of a coordinator's next batch stops its payments. One in its record of a move can stop
   a drain until the leader changes, and a high bit of the move's number stops the drain and some payments even after that (3 of 48 flips tried, with no test in the tree).
   None of those 48 lost coins. A flip at the destination's leader did, and is mended (`TestNoFlippedBitInAMoveLosesARange`).
   A log time far in the future is not refused, which we have read but not run.
6. **A wrong state can become the only one,** if its checkpoint could not wait to be confirmed and every right replica copies it. That happened in 1 of 400
   seeds when [the wait was taken out](lasting-verdicts.md), and in none with it.

## Payments can stall

7. **With little to spare, bursts still cost leaders.** In the simulator that happens at two thirds of the capacity and above, mostly when processors are what is scarce;
   [the figures](windows.md#what-is-still-missed) include relapses. Three scenes fail. A leader that became thin while it was quiet costs 3 to 5 s
   (`TestALeaderThatBecameThinWhileItWasQuietIsReplaced` †). A rating 2.7 times too high costs five evictions or more (`TestTrap41ARatingThatIsFarTooHighCostsLittle` †).
   A shard that wakes after 6 s costs one eviction at some commits and none at others, though no other payment is delayed while it is stalled
   (`TestAStalledShardEvictsNobodyAndDelaysOnlyItsOwnPayments` †). `TestTheClusterRecoversFromEachNamedFault` † fails with scarce processors.
   While a shard passes its followers' trials and yet gives no leader its votes, the coordinator's lead goes round the sites without end.
   A flood of doomed payments is put behind honest ones only if they share their first coin.
8. **The 10 s beside two faulty sites is missed.** At 2d3091f, nine of 100,000 simulated runs took longer, [one of them 25 s](simulator.md#100000-fresh-seeds).
   The simulator has since found one more way to stall; [its page](simulated-faults.md#what-it-found) has the seeds.
   **At 6cd69ac, 5 of 17,597 seeds failed, and in two of them a group stopped for good.** In 107056, a coordinator's replicas restart while one of them is moving,
   two sites then stay faulty, and the other three never elect a leader. In 107541, the two replicas of a shard that have applied its whole log differ, a third has lost its
   disk, and the last two never catch up. In 102209 the cluster did not come to rest, in 102708 a doubt lasted 11.4 s, and 109976 is in item 4. We have not found the causes of the first four.
   A coordinator can hand over to a site whose links flap, and then took 10.2 s. [Six narrow faults](../internal/lab/sim/faults.go), such as the loss of one kind of frame,
   fail 3 of 240 seeds when they last for good, so they last only when they are named.
9. **After two sites return late, doubt lasted 38.6 s,** where 30 s is required. **Two seconds are missed** under a blocked port and under overlapping faults. Of the single faults that missed them before, only four kinds were run again. [The performance page](../docs/performance.md) has the figures.
   In the simulator with real clients and processor time (`--whole`), `starved` took 3.8 s and `thin` 2.06 s at 55cf2d1, and CI does not run those.
   With cores short, the new client passed two seconds in 2 of 6 failovers and the old one in none, and [we do not know why](own-link.md#on-real-processes).
10. **Payments wait while a group has no two independent states that agree,** even with three sites up (`TestAnUnconfirmedCopyIsNoWitness`).
    From reading the code, a replica with a damaged log that the majority needs may wait 30 s for a checkpoint, if one that cannot vote is up too.
11. **A provider with no rate limit can fill the shards in 20 minutes.** One customer can use up its provider's ration of dust, and so stop its payrolls.
    One caller can hold 1.5 GiB of a validator's memory. A flood from a provider's address, with its ticket, shuts it out.
12. **History fills the disks,** by up to 310 GB a day at 100,000 payments a second, unless old outcomes are forgotten.

## Operators and wallets can be misled or stuck

13. `kestrel status` sends no payment, so an idle cluster with a blocked path looks healthy.
14. No command puts a removed shard back. A damaged goal number can leave a drain stuck. A revoked node does not stop by itself.
15. A replica that is out of file descriptors waits without end, and may ignore SIGTERM.
16. The new host of a moving replica gives up a damaged identity without waiting until it can be spared.
17. A client that has no list of validators yet trusts any validator in its cluster file.
18. A wallet that is restored without a mirror is not marked stale. A stale wallet still takes receipts. Salvage does not rebuild a lost refund.

## Aims that are missed or not measured

19. The waits and the CPU time at the peak [miss our aims](../docs/performance.md#on-one-machine). A step from idle to the peak is slower than before the windows: waits reach 0.9 s
    in the first three seconds, and up to 10,000 payments are told to try again. With spread leaders, [witnesses](two-witnesses.md) add 40 ms to the simulated median.
20. Growth at 800 million coins ran once, with two load generators that spoiled each other's books. Thirty minutes of random faults at the peak ran once, and
    [that run was spoiled too](runs/faults-at-the-peak.md). Both need repeating. Two smaller checks of growth pass, but run only with `-tags findings`:
    `TestOverlappingGeneratorsSeeEachOthersOrders` and `TestTheBooksAgreeAfterLargeMovesAmidFaults`.
21. Only the first version has run above 170,000 payments a second, for longer than 30 minutes at the peak, or beside OpenCBDC.
22. Not measured: the check of memory at 800 million coins, the time to catch up on real machines, and a replica's move while two sites are down.
23. `TestShardsAreAddedThroughTheLossOfTwoSitesAndDrained` and a chaos outage with seed 2218501193 each failed once. A likely cause was
    inferred and not shown, and [both tests were then changed](changed-tests.md).
24. The simulator has only stand-ins for the gateway and for the map's HTTP parts, and no TCP. It never changes validators. It has not been tried against
    ten fresh bugs planted by an outsider; at b6a3db1, 9 of 20 such bugs escaped the tests.
25. The code names about 200 lengths of time, and our aim is 140. The transport and the sender of ranges still have pacers of their own.
26. `.ci/run` takes well over its aim of 25 minutes. The tests of package `replica` alone take 23 minutes with the race detector, one after another. `kestrel version` does not exist.
