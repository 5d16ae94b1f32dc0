# 98. With round trips of seconds, a sound leader is replaced, and a payment waits over 30 s

Mended. 2027-01-05.

## How it showed

`TestSlowClusterIsSlowNotStopped` has one seed. We ran it with sixty, for [bug 92](92-tests-that-pass-by-luck.md), and one failed. Two sites are dead, every frame takes one to two seconds,
and every process stops now and then for up to 1.5 s. After the mend of bug 55, none of 116 seeds failed in that way.
But if the sites that had led the coordinators and the shards were lost one after the other on such a network, 9 of 50 seeds took 30 to 60 s.

## Cause

The logs of four failing seeds showed that the losses did not matter. Sound leaders were being evicted, in every group, every half minute or so. A leader is allowed twice what a follower thinks that it would take itself.
But frames overtake each other on this network, and an entry that is overtaken costs two more round trips. The timeouts for silence and for a commit had *slack* for slow links, and the allowance had none.
An election takes 8 to 25 s there.

## Fix

The slack is now added to a leader's allowance, and to the time after which a follower complains that only others hear the leader. It is zero while any replica's round trips are under 400 ms.

## Tests

`TestASlowClusterEndsDoubtInTimeThoughItsLeadersChange` has lost its tag, and is otherwise unchanged. Before, 9 of its first 40 seeds took over 30 s. Now the first 80 take 10 to 14 s, which is what a payment takes there with no fault.
`TestASlowNetworksSlackIsAddedToTheAllowance` holds the rule, and the planted bug is `allowance-has-no-slack`.

This makes no election quicker. With round trips of seconds, the real loss of a leader can still use up the 30 seconds, which is [bug 180](180-leaders-lost-on-a-slow-network.md).

## Cost

While all links are that slow, a leader that is slower still is allowed up to six seconds more.

## Attack

A second reader tried to win slack for a slow leader by delaying both leading sites by up to 1.4 s, among the runs of [bug 93](93-chain-of-evictions.md#attack). No payment waited over 3.7 s.
