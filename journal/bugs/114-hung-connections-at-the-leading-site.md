# 114. When some connections at the leading site hang, payments at sound sites wait for 13 s

Mended. 2027-01-05.

## How it showed

`go run ./independent --plan paths --rate 200 --chains --duration 2m --seed 940011`, at `304222c`, on cores of its own. In one step a third of the connections to and from site c, which led, hang with no reset for 14 s.
Each connection draws its lot when it is opened, so a new one works two times in three. No other site has a fault.

511 payments waited over two seconds, and 65 over ten, up to 13.2 s. Four in five had first been sent to the validators of sites a and d, which said "unavailable" after three seconds, again and again, though they settled other payments meanwhile.
A copy that went to site b or e settled at once, and no payment that was sent to every site took over 1.5 s. That breaks P9 of [the frozen promises](../promises.md), and the ten seconds of P21.
The same step cost at most 3.4 s in an earlier run, at `fa397fe`, but which connections hang is chance.

The shards left site c within 0.9 s. The two coordinators stayed there for 12.0 and 12.8 s, until they found that another site was "in touch with more replicas", and that ended the waits.

A milder case showed in `--plan single --rate 300 --seed 940007`, at `25cd8c4`. The leading site broke a connection at one write in twenty. No leader changed, and ten payments at sound validators took 2.6 to 3.4 s.

## Cause

The run's logs do not show which connections hung, so this is inferred, and then shown in a story. The validators of two sites reached a coordinator's leader by no way: their own connections hung, and so did those on which its
followers pass requests on. They blamed it, but the word of two sites is not enough against a leader that serves the others. The followers could have borne them out, as for [bug 72](72-leader-that-cannot-serve.md),
but a validator sends no trial while not even its probes are answered.

## Fix

A validator's probes now say when it hears nothing at all from the leader, and a follower counts those as the smallest of trials. If it passes them on for a second and sees no answer, it says so in its heartbeats.
It blames the leader once two other followers say the same, or complain of the leader. So the leader need hear only one of them.

At first any probe counted. That moved a leader which every validator reached directly, only because frames that were passed on were lost.

A request that was lost with a connection was repeated after a second, and one that was lost twice took over two. That milder case is mended under [bug 63](63-one-fault-at-the-peak.md).

## Tests

`TestALeaderThatTwoSitesReachByNoWayMakesWay` fails without the fix. The planted bugs are `follower-ignores-unanswered-probes` and `followers-do-not-pool-their-word`.

## Cost

A leader that answers nothing that three followers pass on is replaced, though it may be serving every validator directly but one. `Probe` has one more flag, which changes the protocol.

## Attack

A second reader hung a fifth to a half of the ways to and from the leading site for good, each lane and direction by its own lot, in 16 simulated runs. In one a payment waited 3.3 s, and in the others none waited over 1.7 s.

The case that first showed the bug was run again from outside, once, at `4c247ae` (r51 in [the table of runs](../promises.md#every-run)). The long wait did not show, and no answer was wrong. The two coordinators left site c after 1.5 and 2.0 s.
In that step 69 payments still waited over two seconds, up to 3.0 s, and up to 2.3 s when sent to every site. So the ten seconds of P21 were kept, and the two of P9 were not.
One run does not prove the fix: which connections hang is chance, and a run before the fix also cost only 3.4 s.
