# 87. `TestTheClusterRecoversByItself` fails in CI

Partly mended. 2027-01-05.

## How it showed

CI ran it with the race detector and `KESTREL_SEED=733004269`, at 480 payments a second on 32 cores. After its outage the cluster confirmed 5 to 255 payments a second,
9,522 payments expired, and 28 waited over 30 s. No other rule was broken.
