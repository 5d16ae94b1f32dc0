# Telling apart two payments with one tag

2027-01-09. The bug is [1089](bugs/1089-two-payments-with-one-tag.md).

## The problem

A coordinator knew a payment by 16 bytes. Whoever has the tag key finds two payments with the same ones in about 2^64 hashes, and both got the first one's answer.

## Options

Only the last was built.

| option | work for a pair | why not |
|---|---|---|
| Compare the hashes of payments in flight. | 2^64 | The thief waits for the first outcome. |
| A fresh tag key for each bucket | 2^64, within one window | It only sets a deadline, and homes follow from tags. |
| Coordinators shorten the id with a key of their own. | 2^64, with that key | The key would be in every backup, and the whole id must travel anyway. |
| Store both halves as two tags, in today's files. | 2^85 | A third payment can supply the second half. It takes as much disk as the best cure. |
| 32-byte tags from a logged expiry on | 2^127 | Every table and map needs two forms. A validator that is behind the switch asks by the short form, and is told "expired" of a confirmed payment. |
| A tail of 8 bytes | 2^95 | It would halve the costs below, and leave the tag weaker than the signatures for as long as outcomes are kept. |
| **The tag stays the key, and a tail of 16 bytes is kept with it.** | 2^127 | |

## The design

**A bucket has one outcome for each tag, as before. The tail says whose it is.** The other payment is told to try again, and then that it has expired, which is true. Only a thief's own payments can meet so.

- **A missing tail fits any.** So old outcomes, old logs and old validators' questions keep their answers, and there is no switch to agree on.
- **The tail is free.** It is the first block of the CBC-MAC whose second is the tag.
- **Messages carry tails at any level,** in a field that earlier releases skip. Senders take a new level five seconds late, which would else have stopped payments for that long.
- **A tail counts only if its stamp covers it.** Otherwise a stolen validator could settle any payment under a false tail, and have it called expired, with no hashing at all.
  Checkers cover it from level 2. Coordinators take the older stamps for 30 s more, and drop those tails.
- **Files keep their bytes** unless they hold a tail, so two releases still mend each other's.

## What was seen

A build whose tags have only 14 bits makes pairs all the time. In the same 20 seeds of the simulator it broke promises 71 times at level 1, and never at level 2.

The first version stopped the leaders of a released cluster. A guard compared each question with its logged copy, which below level 2 has no tail. The tests of stored data found that.

## Costs

Times are the medians of three runs on a very busy machine.

| for each payment, at each coordinator replica | before | after |
|---|---|---|
| memory, for one window | 23.6 bytes | 40.2 bytes |
| sealed files, for good, by their format | 17.0 bytes | 33.2 bytes |
| so a day at 100,000 a second | 147 GB | 287 GB |
| applying its Admit and Decide | 0.31 µs | 0.45 µs |

A request, a reply, an Admit and a journal's record each grow by 16 bytes. So the leading site sends about 80 bytes more for each payment, where it sent 600.
In the simulator, which charges processors by the byte, [the backlog after the leaders' return](bugs/640-slow-drain-after-a-return.md) then lasted too long in 3 seeds of 8, where it had in none. With that bug's mend it did in none again.
