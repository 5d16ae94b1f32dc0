# 106. A test that demands a confirmation at the first try fails when other tests starve its cluster

Partly mended. 2027-01-05. The test's rig has changed, and the product has not.

## How it showed

In one of two full runs of CI, with `KESTREL_SEED=582753735` and a load of about 120, `TestAbusiveProviderDoesNotShutOutItsNeighbour` failed.
During the flood of calls that are reset at once, one honest payment of 15 was told "try again". No answer was wrong.

## Cause

A validator says "try again" when most of a group has not answered it for 450 ms, so that its callers go elsewhere. A validator that is starved of processor time cannot tell that from a cut.

We repeated that flood 42 times beside the rest of CI, and no payment failed. With two such clusters and six busy loops on four cores, it failed in 3 of 13 floods.
Each time the attacked validator had heard nothing for 470 to 490 ms, while its own loop kept time. The flood took only 0.18 of a core on average, so the provider's limit does hold.
We infer that the failure in CI was the same, since that run had no such trace.

## Fix

Our first guess was that the validator's loop had stalled, and had counted that against the group. The traces ruled that out, and we found nothing else in the product to mend in the time that we had.
The two tests that make this demand now run in CI's step `recorded`, one at a time and ahead of all other work. The attacker runs at the same priority as the cluster, as it did before.

## What a user would see, and what to do

On a host that is far short of cores, an honest provider may get an occasional "try again" while another floods the validator. The Go client sends the payment again. This is a case of [bug 75](75-scarce-processors.md).

## Cost

None for the product. CI no longer runs those two tests on a starved machine.
