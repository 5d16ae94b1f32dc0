# 3400. `"dryRun": null` pays the list

Mended. 2027-01-10. An outside test of the service saw it, and that `"deviceKey": null` makes an owner whose key the bank holds.

## Cause

Protobuf's JSON takes `null` for an absent field. Programs also write it for a setting that they failed to read, and JavaScript for NaN. Only two amounts were guarded.

## Fix

The service refuses `null` wherever leaving the field out is a choice: for every flag, every field that is declared `optional`, `captured` and `validSeconds`.

To refuse every `null` would break sound programs. Protobuf's own encoder writes it for each unset time when asked for all fields, and people write it for no reference or no cursor.
In those fields, absence is refused anyway, is the cautious reading, or shows in the reply.

## Tests

`TestNullMakesNoChoiceForTheCaller`, `TestTheNullsThatSoundProgramsWriteAreTaken`.

## Cost

A program that writes `null` for every unset flag must leave it out.

## Attack

A second reader went through every field of every request, and found no other whose absence moves money. The first test fails on the old code.
