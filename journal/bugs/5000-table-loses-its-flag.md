# 5000. A wallet opens though one of its tables cannot be written

Mended. 2027-01-10. The code was the same in 1952eb96.

## How it showed

The fuzzer of damaged files cleared the bit that marks a table in bbolt's root page. The wallet opened and showed the right books. Its first write then failed, and it called itself damaged. Nothing was lost.
The fuzzer met it only once a look at the cluster had begun to save a turn. Its input did not repeat, since each store has its root in another page.

## Cause and fix

Our own reader of pages ignored that bit, and bbolt's writer does not. The opening now checks it for every table.
The test is `TestATableThatHasLostItsFlagIsNoticedAtTheOpening`. Nobody has attacked the fix.
