# 1300. Time locks open early after a restore

Mended. 2027-01-09. It is K23, from a review.

## How it showed

A restored cluster's time starts one window ahead. A clause that was to open within that lead could be used at once.

## Cause

A clause bounds only the expiry, and coordinators judge that by log time.

## Fix

For as long as a restore's lead can last, validators say "too early" of a payment whose clause has yet to open by their hosts' clocks. The test is `TestNoTimeLockOpensEarlyAfterARestore`.

## Cost

A reservation that is made during the lead has that lead in its deadline, so it can be reclaimed up to one window late.

## What is left

Deadlines still passed early, by the lead, until [bug 1720](1720-restored-time-is-ahead.md) removed that.

A deadline that passes in an outage is no bug. "Expired" is final, and goes by three sites' clocks.

## Attack

A tester stopped one site's coordinator. That site's validator then knew of no lead, and let a lock open 25 s early. Validators now go by the restore's date, which the map has.

The drill that restores twice found another fault in the first fix. A held payment was still "too early" once it had expired, and so had no final answer for minutes. It now goes on to its coordinator.
