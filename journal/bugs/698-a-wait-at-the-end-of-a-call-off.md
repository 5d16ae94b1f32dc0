# 698. Payments waited, and the status was critical, at the end of a call-off

Open. 2027-01-08. No answer was wrong. It broke [P9 and P49](../promises.md), and was seen once.

## How it showed

A new shard had been called off, and its coins were moving back. The last fault had ended 13 s before. In the job's last three seconds two payments took up to 2.5 s, and eleven copies were told `UNAVAILABLE`.
One status said that four validators confirmed no payments, and audits took 3 s in place of one. No leader changed.

## Cause

Unknown. The cluster had three cores, which other work was using too, but the check's own timer was only 70 ms late.

## To see it again

```sh
go run ./independent --plan move --small --rate 100 --duration 2m --seed 207046308
```

In one of three [later runs](1684-restarts-amid-moves.md), a status was again falsely critical during the call-off, while the cores had no idle time.
