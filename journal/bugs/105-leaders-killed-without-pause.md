# 105. Doubt outlasts 30 seconds while every new leader is killed

Open. 2027-01-05.

## How it showed

`go run ./independent --plan leaders --rate 300 --seed 930028`, at `c392e10`, killed 105 new leaders in 24 s, and then two sites. Each group always had three replicas running.
Seven payments stayed open for 30 to 33 s, which breaks P7 of [the promises](../promises.md). On starved cores 637 did, for up to 37 s. No answer was wrong.

## Cause

We traced a later run, of seed 940001 at 7f55f37, in which 29 payments stayed open for up to 32.1 s.

| seconds | what happened |
|---|---|
| 0 to 24 | A leader lived for a fraction of a second, and a payment needs its coordinator and its shards led at once. About one payment in five settled. |
| 24 to 26.6 | Two sites were killed just after other replicas had restarted. Those had to poll, and a poll waits two seconds for silent peers. |
| 26.6 to 28 | Every group had a leader, and the backlog was settling at over 4,000 payments a second. |
| to 32 | The checker's client pauses for up to 4.5 s after a refusal. The two late payments that we followed had been refused at 26.5 and 27.1 s. Each settled within 0.3 s of being sent again. |

So the cluster needs about three seconds after the last kill. The story `TestDoubtEndsSoonAfterLeadersStopDying` has the same fault, and a client that pauses for a tenth of a second. In twelve seeds its longest wait was 26.7 s.

## Fix

None is possible for the fault itself. A group decides nothing without a leader that lives for a few round trips, so doubt lasts for as long as every leader is killed sooner.
No protocol for consensus can promise a time against a fault that always strikes whoever is about to decide. The poll's two seconds are what keeps it from losing an entry, so we did not shorten them.

## What a user would see, and what to do

Payments wait for as long as leaders keep dying, and for about three seconds more. No answer is wrong. Keep sending them, and find what kills the leaders.

## Tests

`TestDoubtEndsThoughEveryNewLeaderIsKilled` kills leaders for 32 s, and is expected to fail. `TestDoubtEndsSoonAfterLeadersStopDying` holds the time that follows the fault.

## Attack

A second reader ran 100 such storms, in which leaders lived for up to 20 ms or up to 4 s, and up to two sites were then lost. Doubt ended at most 2.94 s after the last kill.

The argument is loose in one place. The test's fault kills nobody while two replicas are down, so about one leader in ten lives for over 300 ms, and a group has a leader for 5 to 10% of the time.
But a payment needs leaders in four groups. The reader took out the poll's two seconds, to see whether they are to blame. Groups were then led for about 15% of the time, and doubt lasted as long in all eight seeds.
So no small change would help. It is not shown that no design could pass this test.

## 2027-01-08

With [anchors](../anchors.md) a killed replica votes at once, and the test passed at its one seed. That was luck: doubt lasted over 30 s in 19 of 30 seeds, and 5 to 29 s in the rest.
The longest was 32.5 s, so it now ends half a second after the last kill. The test tries ten seeds, and is still expected to fail.

## 2027-01-09: another reading

The argument holds for any system that has a leader. The test's leaders live for at most 20 ms, less than a round trip between real sites, so one that is struck commits nothing, and the fault lasts 32 s.
A payment settles only when the fault rests, with two replicas down, in all its groups in turn. It does not hold for a protocol with no leader, or one that draws its leader after the votes: such a fault would not know whom to strike. That would replace Raft.
