# 1093. A validator whose keys and map have both gone back spoils an audit

Open. 2027-01-09. It is K106, which a review found by reading.

## How it shows

Until it hears of the new map, such a validator tallies hashes whose key it lacks. The audit then says that two sites read differently. `TestAValidatorWhoseKeysAndMapAreBothOldTalliesNothing` shows that it tallies.

## Why it is open

No cure was built, for lack of time. The request and the answer should each say how many versions their sender knows, so that either side can stand back. That revises two messages.
Ignoring a tally that has unreadable hashes needs no new format, but would hide real damage.
