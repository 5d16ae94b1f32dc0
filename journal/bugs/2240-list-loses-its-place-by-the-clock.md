# 2240. A list is overtaken in a long outage, and another stays blocked

Mended. 2027-01-09. An attack on the fix of [2101](2101-list-without-money-holds-up-others.md) found it.

## How it showed

A program repeated two similar lists through an outage of 8 s, with money for both. The second overtook the first, which was then refused: 42 of 83 were paid.
And a list whose calls timed out after 3 s stayed blocked behind one that lacked the money.

## Cause

A call stopped waiting for a list with no payment once it had lasted 5 s. That took an outage for a lack of money, and a shorter call never got so far.

## Fix

The store decides, and not the clock. A list with no payment loses its place if it has ended, or if the wallet lacks its total even with the change of pending payments.

## Tests

`TestAListThatIsRepeatedThroughALongOutageIsNotOvertaken` and `TestAListWithoutTheMoneyHoldsUpNoneWhoseCallsAreBrief`. Both cases were also rerun on real processes.

## Cost

A list that lacks the money is overtaken at once. By reading, one that is repeated while a device's unsigned payment holds its coins holds up the owner's new lists, until that payment is signed or expires.

## Attack

It found nothing. The five earlier cases of lists held on real processes, and separate books agreed on 1,321 keys through two services under faults. Beyond that, the fix was only read.
