# 105. Doubt outlasts 30 seconds while every new leader is killed

Open. 2027-01-05.

## How it showed

`go run ./independent --plan leaders --rate 300 --seed 930028`, at `c392e10`, killed 105 new leaders in 24 s, and then two sites. Each group always had three replicas running.
Seven payments stayed open for 30 to 33 s, which breaks P7 of [the promises](../promises.md). On starved cores 637 did, for up to 37 s. No answer was wrong.

## Cause

It has not been traced. Little can settle while no leader lives long enough to finish a batch, so most of the wait is probably the fault itself. Why the rest took up to nine seconds is not known.

## Fix

None was tried.

## What a user would see, and what to do

Payments wait for as long as leaders keep dying, and for some seconds more. Keep sending them, and find what kills the leaders.

## Tests

Only that plan shows it. There is no test yet that fails in every run.
