# 114. When some connections at the leading site hang, payments at sound sites wait for 13 s

Open. 2027-01-05.

## How it showed

`go run ./independent --plan paths --rate 200 --chains --duration 2m --seed 940011`, at `304222c`, on cores of its own. In one step a third of the connections to and from site c, which led, hang with no reset for 14 s.
Each connection draws its lot when it is opened, so a new one works two times in three. No other site has a fault.

511 payments waited over two seconds, and 65 over ten, up to 13.2 s. Four in five had first been sent to the validators of sites a and d, which said "unavailable" after three seconds, again and again, though they settled other payments meanwhile.
A copy that went to site b or e settled at once, and no payment that was sent to every site took over 1.5 s. That breaks P9 of [the frozen promises](../promises.md), and the ten seconds of P21.
The same step cost at most 3.4 s in an earlier run, at `fa397fe`, but which connections hang is chance.

The shards left site c within 0.9 s. The two coordinators stayed there for 12.0 and 12.8 s, until they found that another site was "in touch with more replicas", and that ended the waits.

A milder case showed in `--plan single --rate 300 --seed 940007`, at `25cd8c4`. The leading site broke a connection at one write in twenty. No leader changed, and ten payments at sound validators took 2.6 to 3.4 s.

## Cause

This is judged from outside. A validator seems to go on using a path to a coordinator's leader on which some of its requests get no answer, and neither opens it again nor goes through its own site's replica.

## Fix

None yet.

## What a user would see, and what to do

Some payments get "try again" after three seconds at some validators, while the same bytes settle at once elsewhere. Send a late payment to another site, as [the protocol](../../docs/protocol.md#staying-under-two-seconds) advises, or stop the nodes at the faulty site.

## Tests

None yet, but for the run above.

## Attack

Not yet made.
