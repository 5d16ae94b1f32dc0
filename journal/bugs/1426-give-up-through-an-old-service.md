# 1426. `pay-list --give-up` pays the list through a service of 1bac1a95

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

It paid every line, and exited with 0. Likewise, `wallet claims` called a stale wallet's file whole.

## Cause

That release ignores a field that it does not know, in protobuf, and sends no `may_lack`.

## Fix

That call goes in JSON, in which the release refuses the field. If `may_lack` is absent, the command asks about an unknown key, which a wallet that has lost history doubts.

## Tests

`TestAListIsNotGivenUpThroughAProgramThatWouldPayIt`. Both were also tried by hand against the released program.

## Cost

None. That service still ignores `knownAs`, as it always did, and that program pays a list that this one has given up.

## Attack

A second reader's report: "Reran the finder's script, which holds."
