# A second reading of the shard's loop

2027-01-10, of the changes since a4a3336f. The reader wrote none of [that work](the-shards-loop.md).

It found no loss and no wrong answer. It found [a guard that had become weaker](bugs/7400-a-views-frame-waits-unguarded.md) and [a missing bound](bugs/7401-requests-for-pieces-start-threads-without-bound.md). Both are mended.

## What was asked, and the answers

| question | answer | how we know |
|---|---|---|
| Can a Resolve free a hash twice? | No. A share ends when it is listed, so a second run finds nothing to keep. | `TestFreeingAtTheEndOfAResolveIsLikeFreeingAfterEachRun`, whose runs overlap |
| Can an entry move between its listing and its freeing? | Yes, but the list has indexes into the batch. Places are read only at the end, when nothing else changes. | The same test compares every position and every hold, and checks the index. |
| Does the check of memory find less? | No. Its short cut needs the exact entry and the right part. Anything else gets the whole search. | Reading, and the planted bugs of the index |
| Does a thread read what the loop changes? | No. A copy is used again only after its sort, and never if its view has ended. Pieces get fresh memory. | `TestReadersOfPiecesGetTheCutWheneverOtherThreadsEnd`, and real processes, under the race detector |
| Is a frame used again while a validator tallies from it? | No. The transport copies any piece whose memory it will use again. | Reading, and the same processes |
| Can pieces differ from the cut after an undo? | No. | That test compares them with a follower that never goes ahead. |
| Does a sum cover every wait? | Two waits had none. | [7400](bugs/7400-a-views-frame-waits-unguarded.md) |
| Is memory bounded? | Copies and pieces are, by eight ranges each. Frames that were being made had no bound. | [7401](bugs/7401-requests-for-pieces-start-threads-without-bound.md) |
| Does the simulator run the same code? | Yes, through the same server. It runs each job in one go, so it cannot show a race. | Reading |

We also read the mends of bugs 7201 to 7203, and found nothing. None of them changes what is decided or stored.

## A second validator's patient question

Since 8e9c2894 it waits for the outcome. It must pass the same test of its tail as the first, and then gets the same answer at the same moment, so it can hear nothing that the first could not.
Its validator is not charged for retries, since only a payment that it has sent can be. If the payment is blocked, it hears "undecided" only after it has asked again, which costs time alone.

`TestPatientQuestionsInAnyOrderHearOnlyOfTheirOwnPayment` mixes copies, questions and questions with another tail. It passed 3,000 seeds, and fails if the second question skips the test of its tail.
Its shards always vote yes, so rejections, refusals and changes of leader rest on reading and on the simulator.

## What was run

All runs shared a crowded machine, so their times mean little.

| run | result |
|---|---|
| The test of freeing, with 400 seeds | no difference |
| The test of pieces, with 300 seeds, slices of three coins and the race detector | 4,793 ranges equal to their cuts, and no race |
| Three mistakes made by hand: a wrong index in freeing, an ended view's pieces kept, and a spare copy not emptied | The two tests caught them all. |
| 20 planted bugs of the table, the holds and the views | all caught |
| `chaos` under the race detector, with pieces from 3 KB and slices of 32 coins. Its 11 faults included the loss of all sites and a drained shard. | 13,657 payments, 102 audits and 5,263 frames of pieces, with no violation or race |
| The same after both mends, at a2df2cc6, with another seed and 21 faults | 19,611 payments, 73 audits and 6,888 frames of pieces, with no violation or race |
| `bench --local` under the race detector, with 16 ranges of 95,000 coins and the loss of two sites | 12,800 payments and 1,272 frames of pieces. Every audit balanced, and there was no race. |
| The same without the detector, at 5,000 payments a second | All 26 audits balanced. They took 0.5 s, and up to 2.8 s while the sites were lost. |

One wrong guess: a first run of `chaos` had pieces from 8 KB, which its ranges may never have reached. It passed, but we do not count it. The later runs logged each frame of pieces.

## What was not reached

- Ranges and rates of the large size, and separate machines.
- The cost of the frame's sum to the loop was not timed.
- A flood of requests for views, on real processes.
- A rolling upgrade amid an audit of large ranges, on real processes.
- Planted bugs that only the simulator catches.
