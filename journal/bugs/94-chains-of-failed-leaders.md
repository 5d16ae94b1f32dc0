# 94. Beside two faulty sites, the other three sometimes take over 10 s

Open. 2027-01-05.

## How it showed

In sweeps of the simulator, a few seeds in ten thousand had a doubt of 10 to 19 s after three sites had been healed. The last were seed 20000884 at 3704343, with just over 10 s,
and seed 4000341 at 5676ff6, with 10.7 s. Those commits are not in this history, so neither seed can be replayed.

Seed 30020519 shows it at 23a31af, with 12.6 s. A site that lost frames of over 1,801 bytes led two coordinators, and kept them for 9 and 28 s. The shards were blamed first, and one of them then handed its lead to that very site.

## Cause

There is no single one. Each faulty site may be elected in turn, since a leader picks its successor without a trial of the way to it, and a site whose links flap can win an election.
Each failed leader costs two or three seconds, and polls and the client's backlog come on top.

## Fix

Bugs 64, 65, 67 and 72 are the causes that were found. They were not the last. [Bug 88](88-failing-seeds.md) has the sweeps since.

## What a user would see, and what to do

Several changes of leader in a row, and payments that wait for 10 to 20 s, while two sites are partly faulty. Keep sending the payments. Stopping the nodes at those two sites ends it.

## Tests

There is none that fails in every run, because any change to the code changes what a seed does. At 23a31af, run `kestrel-lab sim --seed 30020519 --trace`.

## Attack

Not yet made.
