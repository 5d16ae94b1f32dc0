# 410. Two sites' word can be one thief's, or no answer

Mended. 2027-01-08.

## How it showed

By reading. A stolen validator that could answer at a second site's address counted twice, which is trap D12. And two sites that were cut off from the leaders, but not from the client, agreed on "try again" for as long as that lasted.

## Cause

Sites were told apart by address, and a shared refusal counted as agreement.

## Fix

Each answer counts for the site in its connection's certificate. If two sites refuse everything, the others are asked, and those that answer are asked first from then on.

## Tests

`TestALiarAtTwoSitesAddressesCountsOnce` and `TestTwoSitesThatCannotSayDoNotSpeakForTheOthers`. The planted bug is `client-counts-one-thief-twice`.

## Cost

A request that is refused whole goes to five sites, and not two.
