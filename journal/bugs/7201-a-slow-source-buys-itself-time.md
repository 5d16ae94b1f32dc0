# 7201. A source's slow link buys it time, though another is quick

Mended. 2027-01-10. No answer was wrong.

## How it showed

At ba8cb13d, in `sim --level 3 --seed 7200002088`, a payment waited 11.0 s with a majority there, where 10 are allowed.
One of a shard's three healed replicas needed a checkpoint. Its source, at a site that was left faulty, sent nothing for eight seconds, while two sound peers could have sent all in a quarter of one.
The last row of [bug 4101](4101-four-seeds-of-five-thousand.md) looks the same, and was never traced.

## Cause

A source may be silent for three answers, and each answer gets the replica's slack for long round trips. That slack rose to its limit of six seconds, so the source had over 19.
We infer that the round trip was the source's own: a replica that cannot vote yet goes by the quickest three voters, and the fourth peer was gone.

## The mend

Slack does not count while another source answers promptly: one that has not failed, and is neither lossy nor a reserve. It must have done so for the whole wait, since after a freeze of all links one peer is always heard first.
With only this mend the seed's longest wait is 5.5 s. Nothing changes for a replica with no slack.

## Test

`TestASlowLinkDoesNotLengthenTheWaitForASilentSourceBesideAQuickOne`, which fails without the mend. Later commits gave the seed other faults.
