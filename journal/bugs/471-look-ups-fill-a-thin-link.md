# 471. A flood of look-ups unseats a shard's leaders on a thin link

2027-01-08. Mended.

At 26a65e7d, `sim --fault each --whole --seed 3124631892` never ended its final reads. A shard listed up to 256 KiB of sought hashes in its log at once, whatever its link carried.
Four copies took that seed's link about a second. Each leader looked late or lost its majority, and each successor was sent all the look-ups again. No answer was wrong.

That window now begins at 8 KiB, and follows how long its entries take. With only this change the seed passes, and loses no leader to the reads. On a wide link the window is as large as before after five commits.
`TestLookUpsKeepTheLogsQueueShortOnAnyLink` tests the rule.
