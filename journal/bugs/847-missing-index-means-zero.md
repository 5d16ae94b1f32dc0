# 847. `Coins` answers about another coin if a question leaves out `index` or `keyVersion`

Mended. 2027-01-09. K5, left open by bug 208.

## How it showed

An unspent coin is called absent.

## Cause

Protobuf cannot tell a missing number from 0.

## Fix

A payment makes one coin at each index. So if a JSON question names no key version, and the coin is absent under 0, the validator looks under each later version. If it is there, the answer is "try again".
"Unspent" would pass a receipt whose version was falsified, and an error would fail the other coins of the call. No question about a coin that ever existed gets another answer than before.

**The index has no cure.** Take a payment whose outputs 0 and 1 have one owner and value, of which 0 is spent, and another whose output 1 is the same but whose output 0 was somebody else's.
The released manual lets a caller ask about the first's output 0 with no index, and generated clients do, so the answer must be "absent". A caller who forgets the index of the second's output 1 asks in the same words.
The shards hold only hashes of unspent coins, so every look-up that the validator can form has the same result in both cases. In protobuf's own encoding a missing version is likewise the same bytes as 0, which released wallets send and must hear "absent" for.

## Tests

`TestAQuestionThatLacksItsKeyVersionIsNotAnsweredAbsent`.

## Cost

After a new coin key, an absent coin with no version costs a question and a round for each version. A coin that was never made, but for a twin of a later version, gets "try again" until the caller writes `"keyVersion": 0`. JSON questions about coins are read twice.

## Attack

A second reader's report: "Read, and not run. No flaw was seen."

## The cure

2027-01-10. The argument above holds only while a question may leave a 0 out. Both fields now have presence, and a question that lacks either is refused. The search through later key versions is deleted.

Released Go clients leave every 0 out, and must go on working. They build each question from a whole `money.Coin`, so they cannot forget a field.
All three releases send `application/proto`, connect-go's `User-Agent`, and `Accept-Encoding: identity`, which generated code does not send unless it is told to. Calls with those headers are taken as before.

| option | why not |
|---|---|
| Refuse only in JSON. | A caller who forgets the field in generated code still hears "absent". |
| Refuse only when the answer would be "absent". | "Unspent" can be of the wrong coin too, and a program would pass its tests and fail at its first spent coin. |
| Demand `keyVersion` only once there are two. | Programs would break on the day that a stolen key is replaced. |

Other generated clients must be generated afresh, and `api.Coin` has pointers for the two fields. A program that imitates the Go client's headers is not protected, and nor is one that asks a validator of an earlier release.
The tests are `TestAQuestionThatLacksItsIndexIsNotAnsweredAbsent` and `TestOnlyTheGoClientMayLeaveOutACoinsZeroes`. Those of `internal/lab/released` run the released programs themselves.

## Attack on the cure

The tests fail with the refusal taken out. A second reader looked for callers that it breaks: `independent` sends both fields, the examples do not call `Coins`, and the rest use `api.NewCoin`.
