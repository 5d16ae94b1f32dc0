# Open defects

2027-01-05, since b6a3db1. Current. This page lists what is known to be wrong, missing or unmeasured, worst first.
A test marked † fails, and runs only with `-tags long,findings`. [The guarantees](../docs/guarantees.md) state the limits exactly.
A seed of the simulator replays only at its own commit. So the cause of a failed seed gets a scripted test when it is mended, and is listed here until then.

## Money can be lost, or an answer can be wrong

1. **There is no backup, restore, key rotation or upgrade without stopping.** Losing three of a group's five disks stops it for good.
2. **One stolen node credential can take every coin,** forge votes, or destroy a group. The `TestKnownLimitStolen…` tests carry out two such thefts.
3. **A block-level clone of a machine, in a partition, can spend a coin twice** (`TestLimitABlockLevelCloneInAPartitionMakesASecondLeader`).
   A disk that goes back without a trace can lose a payment if two other sites are faulty too.
4. **A follower that wrongly still holds a spent coin confirms a second spend at its own site.** The leaders reject it, so no money is made
   (`TestSpentCoinThatOneFollowerStillHoldsIsNotConfirmedAtItsSite` †).
5. **A leader's timers and counters are checked only while it waits for input.** A bit that flips while its machine runs goes unnoticed. That changes no outcome,
   but can stop its payments until it is restarted.
   Pointers, and a payment at a validator, are [not guarded at all](two-witnesses.md#what-is-left-1).
   A flip in the count of a `hot.Map` can make its process take all memory, so the simulator does not make that flip.
6. **A wrong state can become the only one,** if the same replica's files are damaged too, so that its checkpoint cannot wait to be confirmed, and all four
   others then copy it before any comparison commits.

## Payments can stall

7. **At four fifths of the capacity, `noisy` can leave a backlog or cost a leader.** With scarce processors that was [9 of 11 simulated runs](windows.md#noisy-hosts-with-little-to-spare). Of 200 drawn runs of all five faults shortly before e606394,
   five failed in that way, at 0.72 of the capacity or more. One burst cost an eviction, whose likely cause [is mended](windows.md#dips-that-empty-the-queue). No outage or late return failed.
   **With scarce cores, an overload [costs longer waits than at b6a3db1](windows.md#where-that-leaves-overload):** 18.7 s against 14.6 at 1.6 times the capacity.
   At 68% of the capacity, `noisy` cost a leader in 2 of 40 runs at 5768653, once with a wait of 5.9 s (`--fault noisy --size 1 --load 0.68 --watch 5s --seed 6`). The named seed 2 failed so at 0677c2a, and no cause was mended.
   With `--whole`, `thin` took 2.0 to 2.7 s in 7 of 32 runs. With a rating set, a step from idle on hosts that lost a third of their time [moved every leader once](who-leads.md#limits).
   A follower whose processor is four fifths full catches up, but then hovers up to two seconds behind (`TestAFollowerWithLittleToSpareStaysLevel` †).
   While a shard gives no leader at any site its votes, its lead goes round the sites, a step every five seconds.
   A leader that loses only large requests [is not blamed](who-leads.md#whoever-waits-in-vain-blames-the-leader) by a validator whose small ones it keeps answering.
   Repeated cuts of 250 ms can evict a leader. `TestStallsCauseNoElection` passes, but failed once when an unrelated change made its group start 150 ms later.
   A flood of doomed payments is put behind honest ones only if they share their first coin.
8. **The 10 s beside two faulty sites is sometimes missed.** Of the simulator's seeds, 13 of 30,000 failed at 44ce921, 12 of 23,500 at f32cb34, and 6 of 45,828 just after e6642d5.
   Three of the last six had a doubt of 11 to 19 s, and their causes [are mended](who-leads.md#shortening-the-longest-chains). One is under 10, below.
   At 3704343, 2 of 23,161 failed, and we stopped there. Seed 20000884 had a doubt of just over 10 s. In seed 21600874 a flipped bit spoiled a chunk of a move, and the destination rightly
   raised its alarm and asked again; the simulator expects alarms only from the node that it struck. Neither is mended. **No sweep of 100,000 seeds has passed.**
   What remains are chains of several failed leaders, each of which costs two or three seconds. [The simulator's page](simulator.md#sweeps-of-the-new-mix) has the earlier sweeps.
   A leader whose entries are lost can be elected again while a poll asks for its log, and a leader picks its successor without a trial of the way to it.
   A site whose links flap can still be elected, and beside a second faulty site that took 10.7 s (seed 4000341 at 5676ff6).
9. **Two seconds are missed at the peak on separate machines.** [At 7b8eaaf](runs/separate-machines.md#the-peak-at-7b8eaaf), adding shards cost 22 evictions and waits of up to 10.5 s with no site down, and `noisy` cost three evictions and 3.9 s.
   Neither had happened at 84dcce8. The machines were noisier, and [two runs on quiet ones](runs/separate-machines.md#three-commits-on-the-same-machines) had no eviction. But that commit sends 14% more, and the cause is not known. Losing two sites in the middle of a move took 2.5 s, and an uneven partition 7.1 s at f4573d5. [The performance page](../docs/performance.md) has the figures.
   With the cores nearly full, [half of twelve failovers](client-retries.md#on-real-processes-1) passed two seconds at 1587cc5 and 28626d8, with the old client as with the new.
10. **Payments wait while a group has no two independent states that agree,** even with three sites up. That takes a site with wrong memory or damaged files
    beside two that are down (`TestAnUnconfirmedCopyIsNoWitness`). Replicas with damaged logs get no state from a lone sound one, until a second is up.
    A group stops for good if entries are held only by two disks that are then lost, and by an outvoted replica that has had to drop them from a full log (seed 1011993 at f4573d5).
    One outvoted replica and two that cannot read their promises are never repaired, since each waits for three sound others (seed 12202517, just after e6642d5). Payments went on in that run.
    Letting the outvoted one load its confirmed checkpoint passed the seed, but broke `TestAVerdictOutlivesEqualDigestsAndARestart` and `TestAnOutvotedReplicaPassesOnItsLogAndNeverLeads`, so it was not kept.
11. **A provider with no rate limit can fill the shards in 20 minutes.** A customer can use up its provider's ration of dust for the payrolls that are smaller than its own wealth.
    One caller can hold 900 MiB of a validator's memory. A flood from a provider's address, with its ticket, shuts it out.
12. **History fills the disks,** by up to 310 GB a day at 100,000 payments a second, unless old outcomes are forgotten.

## Operators and wallets can be misled or stuck

13. A job that is stuck does not make `kestrel status` unhealthy.
    There is no `kestrel trace`. The hardened systemd units pass `systemd-analyze verify`, but have never been run under systemd.
14. No command puts a removed shard back, though three sites now check that it is empty.
17. Two revoked validators at two sites can fool a starting client, while two other sites do not answer it.
18. A wallet that is restored without a mirror is not marked stale. A stale wallet still takes receipts. Salvage does not rebuild a lost refund.

## Aims that are missed or not measured

19. The p99 of a whole run at the peak, and the CPU time there, [miss our aims](../docs/performance.md#on-one-machine). A step from idle to the peak is slower than before the windows: waits reach 0.9 s
    in the first three seconds, and up to 10,000 payments are told to try again. Spread leaders [add 70 ms](runs/scale.md#change-that-is-spent-at-once) to the simulated median.
20. Growth at 800 million coins has run to its end once, at 84dcce8. Two of four outages were watched for a relapse for less than five minutes. Thirty minutes of random faults at the peak ran once, and
    [that run was spoiled](runs/faults-at-the-peak.md).
21. Only the first version has run for longer than 30 minutes at the peak, or beside OpenCBDC.
    [Large clusters](runs/scale.md#the-second-version-at-scale) miss their aims: 1 million payments a second had a p99 of 338 ms, and with more than ten groups of each kind a step in the load moved the shards' leaders.
    Sixty one-core machines carried under a third as much at 2181a59 as others had at 15c3f16. We do not know whether the machines or the code are the cause.
22. Not measured: a replica's move while two sites are down.
23. `TestShardsAreAddedThroughTheLossOfTwoSitesAndDrained` and a chaos outage with seed 2218501193 each failed once. A likely cause was
    inferred and not shown, and [both tests were then changed](changed-tests.md).
    At 0be54b2, with `KESTREL_SEED=1978078325`, `TestProvidersAreChangedWhileTwoSitesAreOut` and `TestTheClusterRecoversByItself` missed the 30 s on [an overloaded machine](ci.md), and broke no other rule. Starvation is inferred, and not shown.
    The same two and `TestPromisesHoldWhileTheClusterChanges` failed at 4386e84, with `KESTREL_SEED=1620376562`, while three runs of CI's steps shared a machine at a load of 200 to 320.
    **The independent check [has not passed on this code](independent-check.md#the-repeat-at-0b24089).** Its runs overloaded their machine and broke limits on time. In one, a replica caught up at only 280 kB a second.
24. The simulator has only stand-ins for the HTTP parts of the gateway and the map, and no TCP. Its ordinary seeds leave out a late return, scarce processors and loads above 0.4, since some of those runs fail.
    Four late returns that took 31 to 92 s at 97d0763 took 9 to 23 s at c8a7002.
25. **Fresh bugs still get past the tests.** The aim is at most one of ten. In [the last three rounds](planted-bugs.md#rounds-4-to-6-the-aim-is-missed) two, five and five did. Those gaps are closed, but for one line that seems unreachable, and no round has been tried since.
26. `.ci/run` took over 30 minutes on a busy machine, where the aim is 25. It leaves out the step `faults`, since on real processes [`thin` took 2.0 to 2.4 s in seven of eleven runs](ci.md#why-faults-is-not-yet-a-part-of-ci).
