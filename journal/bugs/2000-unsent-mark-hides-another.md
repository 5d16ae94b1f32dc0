# 2000. A mark that was never sent hides another copy's

Mended. 2027-01-09. Found by reading, while mending [1820](1820-repeat-reports-an-unreported-sale.md). The attack on that fix then showed it on real processes.

## How it showed

A service was killed at a random moment of a sale. An older copy accepted the receipt, and the first store returned and accepted it too, in 3 of 26 runs.

## Cause

The store had saved a mark's number, and died before it sent the mark. The copy sent a mark with that number and expiry, which the store took for its own.
No rule in the returning store can tell that from an ordinary crash after sending, so the copy must leave more than the store can have left unsent.

## Fix

- A store saves a number only once the mark before it has arrived. So it has at most one unsent, however often it tries.
- A store that has just been opened, or has sent no mark for five seconds, sends two, one after the other. A sale waits for both. A payment waits for the first, and leaves the second to `Maintain` or `Close`.
- After a mark that took over a second, the store asks whether another copy has gone further meanwhile.

The bytes of a mark are unchanged, and nothing new is doubted. We had planned a second kind of mark, named by the time, which would have added hundreds of questions to a look after a crash.

## Cost

A quiet store sends twice the marks, and its sale waits for one more mark and commit. We did not time that. A command that pays sends the second mark before it exits. A busy store sends no more than before.

## What is left

- A copy that reports a payment, and is lost before its second mark, can still be hidden (`TestAStoreThatIsLostBeforeItsSecondMarkIsNotHidden` fails). Waiting for both would add a third round to a quiet store's payment, which is promised in two seconds.
- Two copies that run at once, and send marks within seconds of each other, can still send the same ones. That is bug 1764.

## Tests

`TestAMarkThatWasNeverSentHidesNoOtherCopys` and the four after it in `wallet/unmarked_test.go` failed before.
On real processes, 44 runs of the same script gave no second sale, and 61 kills with no other copy gave no doubt.

## Attack

On real processes a service was killed at random in a payment. An older copy then paid another key, as a command or a service, and stopped. In none of 15 such runs did the first pay that key again.
With two sites killed or paused, on loopback, a quiet store's sale took at most 0.3 s and its payment 0.7 s. No sound store turned stale.

## Since turns

[Turns](../one-fence.md) end it: each has a random tag, so no copy takes another's for its own. `TestAStoreThatIsLostBeforeItsSecondMarkIsNotHidden` now passes.
