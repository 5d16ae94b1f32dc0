# 7150. Almost nothing settles while each new leader is killed

Open. 2027-01-10. It costs time, and never a right answer.

## How it showed

[The outside check](../checking-the-final-code.md) ran `--plan leaders --rate 300 --packets --streamed --small --chains` with the seed 577475213, on three shared cores.
For 24 s that plan kills each group's new leader within 0.6 s of its election, and leaves three replicas running. It killed 67, and for over ten seconds nothing was confirmed.
Payments settled again within three seconds of the last kill, but 261 had by then been open for over 30 s, and one for 35.8 s.

## What is known

Leaders were elected about once a second throughout. A payment needs a leader in its coordinator and in each of its shards at once, and the leaders probably did not live long enough for that.
On five free cores, at d130febf, the longest doubt was 28.4 s. We have not compared this with 1952eb96.
