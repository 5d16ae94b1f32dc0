# 380. One misleading survey refused a sound move

Mended. 2027-01-08.

## How it showed

In one full CI run of three, `TestARevokedNodeIsShutOutUntilItIsMoved` had a move refused with "only 2 replicas of shard-0 are sound", just after its dry run had passed.
That run's reports were not kept, and we have not seen it again. So the cause below comes from reading, and we do not know which of its forms it was.

## Cause

The dry run and the map's leader each survey the nodes, and each judges by its own reports. Once a replica is a witness and has recovered, nothing in that test can undo either.
That leaves three ways for it to look unsound in a later survey, and all of them pass by themselves.

- Its report is late. The leader waits two seconds, where the dry run waits three.
- It hands over during the survey. It says that it leads, its successor says so a moment later, and it is taken for a deposed leader.
- One of its writes has taken three seconds, so it says that it is stuck.

The leader's refusal was final, and told the operator to mend replicas that needed no mending. Nothing was changed, so no money was at risk.

## Fix

An operator's command that is judged by reports is offered once more after a refusal, and so is refused only by two surveys. Each is judged by itself, so no move is allowed that was not before.
The rule for a sound replica stays as it is, since entries in the map's log must keep their meaning.

## Tests

`TestOneMisleadingSurveyRefusesNoMove` makes the first two forms, once and twice. `TestARevokedNodeIsShutOutUntilItIsMoved` again demands that the move succeeds at its first try.

## Cost

A true refusal takes a second survey, which is up to two seconds more if a node is silent. A stall that spans both surveys still refuses the move.

## Attack

No second reader has tried one.
