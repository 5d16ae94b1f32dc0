# 1460. The status offers a `vouch` that a cut-off peer could refute

Mended in part. 2027-01-09. K14 in the list of 1bac1a95, from a review.

## How it showed

In the simulator, a standby of c committed entries with a and b. The old host then rebooted beside d and e, which had missed them. Site a was cut off from those three, and answered the operator. The status offered `vouch --site c`, which would have lost the entries.

## Cause

A replica bars itself only on its peers' heartbeats. A report did not say what its replica remembered.

## Fix

Each report has the end of its log, its disk's progress at the start, and the furthest that it has seen each peer. The status and `vouch --site` share `health.Refutation`, which bars a replica in two more cases.

- A peer remembers it further along. That is the rule of the heartbeats.
- It and two proven replicas lack an entry that another has seen committed. Any three must have one copy of that. This holds even if that peer has restarted, and forgotten the standby.

## Tests

`TestTheStatusOffersNoWordThatACutOffPeerRefutes`, in which a true word is still offered.

## Cost

A replica's report is about 450 bytes longer. The map's leader leaves those out of its log. A stolen replica can keep the word from being given, as its heartbeats always could.

## What is left

A false word that nothing which answers can refute: see [the proof](../founding-once.md#what-has-no-cure). While two or three words are needed, only the last can be refused by the second rule.

## Attack

A second reader's report: "Read in part, and not run. No flaw was seen."

## Why the rest is a limit

2027-01-10. We tried nothing more. Take one run in which c's host has only rebooted, and another in which a standby has meanwhile committed with a and b. If a, b and the standby are silent, every report is the same in both.
In the first, the word is the only way to go on, so the status must offer it in both. It offers it only "if you know" that no standby has run. So this is a false `vouch`, which the guarantees list.
A backup that had fetched the standby's entries could refute some such words, and is not asked. It need not have fetched them, so that would narrow the case and not end it.
