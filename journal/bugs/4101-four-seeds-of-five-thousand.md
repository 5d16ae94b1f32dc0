# 4101. Four seeds of 5,000 fail since the new control

Open. 2027-01-10. None lost a payment or gave a wrong answer.

`kestrel-lab sim --level 2 --seeds 5000` ran at 54560233, from seed 173369828231309. It confirmed 8,480,879 payments through 100,625 faults, with 223,897 audits.
At that rate the 480 fresh seeds of CI fail about one run in three.

| seed | what happened | cause |
|---|---|---|
| 173369828233399, 173369828235899 | Under `noisy`, one shard's leader handed over because another site was "quicker", and later took the lead back. That fault allows no election. The longest waits were 0.9 and 1.2 s. | [The rule for slow machines](../slow-leaders.md) took a few stops that came close together for a slow machine. It is new, and partly mended; see below. |
| 173369828233446 | With two of the map's replicas restored from backups, its leader stepped down at 31 s, and the next led only at 59 s. So four jobs had not ended a minute after the healing. | Not traced. The simulator's map logs whole reports, which now hold the stages, where a real one trims them. On this seed's slow processors that may be the cause. Trimming them there gives the seed other faults, so it showed nothing. |
| 173369828234204 | After a blackout a coordinator needed all five replicas, and one took 9 s to fetch a checkpoint. Payments waited 10.2 s, where the simulator allows 10. | A returning majority must first fetch what it missed. We did not check whether 1952eb96 fetches sooner. |

## Stops that passed for a slow machine

CI's own seed 3950037149 then failed in the same way, and so did 6 of 32 seeds of `sim --level 2 --fault noisy`. A stop counted for up to 100 ms, which kept a node's speed low for about the 400 ms that make it slow.

- **A stop now counts for at most 50 ms.** The three seeds pass, and `TestOneStopIsSoonForgotten` fails without that. We have no rate for this form: its sweep ran beside two others, and the machine ran out of memory. It has had no second reader.
- Also counting at most 50 ms of evidence at each tick left 2 of 32 seeds failing, so **the fault is probably rarer and not gone.** That form noticed a robbed machine later, and `TestRobbedMachinesDelayNoPaymentForLong` took 1.7 s. We dropped it.

The general cure is to tell a steady loss from a few stops, and not only to weigh them. A node's speed [now leaves out its two worst ticks of eight](../load-and-leaders.md), which `TestOnlyASteadyLossLowersTheSpeed` holds. 24 fresh seeds of `noisy` then had no election.
Three of them, at loads of 0.68 and 0.8, still built a backlog with waits of 4.3 s (211294165262441, 451 and 460). The other two rows of the table are still open.

At ba8cb13d the four seeds of the table and 3950037149 pass, which shows little, since the code gives them other runs. The last row may have been [bug 7201](7201-a-slow-source-buys-itself-time.md).
Of the three seeds of `noisy`, the two at a load of 0.8 of the processors still fail, with waits of 5.2 and 9.4 s. Ordinary seeds have no such load, and it is [bug 75](75-scarce-processors.md).
