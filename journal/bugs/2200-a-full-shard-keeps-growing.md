# 2200. A full shard keeps growing with the others

Mended. 2027-01-09 and 2027-01-10. An attack on the fix of [bug 2083](2083-one-full-shard-stops-all-change.md) found it on real processes. That fix had caused it. No answer was wrong.

## How it showed

With one of two shards full, honest payments of one coin into two and of two into two took it from 8,022 coins to 8,491. The other went from 7,979 to 8,486. A shard with less memory than the rest would so run out of it.

## Cause

While a shard was full, the cluster's number of coins used to be frozen. Now the other shards grow, and payments with as many outputs as inputs, which were never refused, spread their coins evenly.

## Fix

Those payments too are refused if they add coins to a full shard. Merges are still taken, and so is one coin into one.

## The second fix

Merges and payments of one coin into one could still carry coins into a full shard, if they were most of the traffic or a payer aimed them. No rule about one payment's shape can stop that, since the payer splits its coins elsewhere first.
So a full shard keeps 16 MiB for them, which is about 440,000 coins. Once that is used up its replies say `Overfull`, and the coordinators refuse every payment that would leave it more coins. A merge that leaves it no more is always taken.

That narrows SE10 in this one case. It includes one coin into one, so a wallet's mark that would cross into that shard is refused too. The other choice was that all five replicas run out of memory, which takes no merge at all. No entry does anything new: the leader refuses before it logs. An older coordinator skips the flag, and refuses as before.
`TestNoPayerGrowsAFullShardBySplittingElsewhere` fails without the fix. It sets the allowance to one byte. The default was not tried, nor were real processes.

The first attempt refused one coin into one as well. It was dropped on reading that a wallet's marks have that shape, so a full shard would stop wallets that only want to merge. Merges must be taken (SE10).

## Cost

Payments of two coins into two can now be told `SHARD_FULL`, and a redeem can have that shape. With one of two shards full, that is about a third of them at first. It nears three quarters once the coins in use have left that shard, as they did in this test.

## Tests

`TestAFullShardRefusesCoinsThatOnlyMoveToIt` fails without the fix. On real processes, the full shard now went from 7,967 coins to 7,906, and the other from 8,034 to 8,624.

## Attack

It found nothing. In the first case, run again, the full shard went from 8,072 coins to 8,006, and the other from 7,929 to 8,548. Other shapes of payment were only read for.
