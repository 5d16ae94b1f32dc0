# 60. A wrong state can become the only one

Mended. 2027-01-05. What is left cannot be mended, as is shown below.

## How it showed

It was found by reading, and did not show in 800 random runs. It is now scripted. Site c's memory goes wrong, and a damaged file makes it save that state without waiting to have it confirmed.
Sites d and e are far behind, and copy it. Sites a and b are right, but before any comparison commits, they copy it too. Five copies of one state then agree.

## Cause

There were two ways for a and b to give up their states.

1. They were running, but each lacked a file. They could be spared, since c and its copies were three whole voters, and so they took whatever checkpoint was offered.
2. They were away, and meanwhile the log grew by more than `log_kept_bytes`.

## Fix

A replica that is running or loading, and is neither outvoted nor far behind now takes only a confirmed checkpoint. If it is offered another it asks for a check, which either confirms that one or outvotes it.

A replica whose state only its own copies bear out keeps all the log that an absent peer lacks. That peer then catches up with its own state, and gives a second opinion.
If it is offered a copy of that state while the origin is away, it waits for the origin, whose log goes back further than the copies' do. A second reader found that case
(`TestRightStatesWaitForTheOnlyLogThatLeadsOnFromThem`).

One case is left. Sites a and b are already beyond the reach of the log, when d and e lose their states, c's checkpoint is damaged, and c's memory goes wrong. That is three faulty sites.
No right state can then be built from anything on the five disks, and all that they hold is the same in kind as if c's memory were right. In that run a replica must be mended from its one good peer, so in this one it is too.
Each replica's check of its memory against its sums still finds a flipped bit in a coin or an outcome.

## Tests

`TestRightStatesMakeWayOnlyForAConfirmedCheckpoint` and `TestTheLogOutlastsTheAbsenceOfEverySecondOpinion` script the two ways. They fail with the planted bugs `right-state-makes-way-for-an-unconfirmed-one`
and `log-is-dropped-though-only-copies-agree`. `TestLimitAWrongStateStandsOnceNoOtherCanBeBuilt` shows the case that is left.

## Cost

The repair of a file can take a second longer. While a group has no witness, and so settles nothing, its log can grow beyond `log_kept_bytes`, until a full disk stops the node.

## Attack

A second reader had c merely down for ten seconds, just as a and b return. The logs of d and e began two entries too late for them, so they counted as far behind, and took the unconfirmed state.
That left five wrong witnesses in one seed of four, with only one faulty site. The reader also saw that a replica which is still loading had no guard. Both are mended above.

Against that mend, the reader had c lose its whole disk, or the older part of its log, before a and b return, with a leader and without. In each of six such forms all five states ended up right.

After the later changes to polls and to leadership, 400 more fresh seeds of each random test of a group passed: `TestRandomFaults`, its form with slow loads, `TestRandomFaultsLeaveTwoWitnesses` and `TestOneWrongStateNeverReplacesAllTheRightOnes`.
