# 1011. A forgotten key that is dated afresh pays again

Mended in part. 2027-01-09. Listed as K16, by a review of the known issues.

## How it shows

After `accept`, a caller sends the present time as `keyMade` with the repeat of a key that the wallet has lost.

## Cause

That call has the same bytes as one with a new key, and the store is the same in both cases.

## Why it is open

Only a record outside the machine, which names the key, could tell them apart. A mark for each key would double the cluster's payments.
Each new key would also need a question for every step of the lost time, for ever: 576 for each day lost. Refusing keys whose date is near the present would refuse every honest new one.

## Tests

`TestAForgottenKeyThatIsDatedAfreshPaysNoMore` fails.

## The part that is mended

A caller that dates each repeat afresh usually repeats all the time. The wallet now remembers every key that it refuses while it is stale, or within 30 s of `accept`, and never pays it
(`TestAKeyThatIsRepeatedWhileTheWalletIsStaleIsNeverTakenForNew`). That costs a row for each. What is left is a key whose first repeat comes later.

## Attack

A second reader's report: "Only read; found nothing."

## Since turns

[Turns](../one-fence.md) do not help, since they show that history is lost and not what it was. It stays open.

## An attempt that failed

2027-01-10. After lost history, 94f0c072 ignored `keyMade`, and took a new key only if its text began with its date, which a repeat cannot change. The test above passed.
But the same caller, once told to put the date in the key, paid twice again: a second test in that commit had the payee of 5 with 10. And it refused the new keys of every correct caller, just after a disaster, until that was programmed anew (`TestAForgottenKeyIsNotPaidAgainAfterAccept` failed). f5841381 reverts it.
