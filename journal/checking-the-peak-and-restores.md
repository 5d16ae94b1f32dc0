# Checking the peak, and a restore, from outside

2027-01-08. Current. [The promises](promises.md) have the runs.

[The independent check](../independent/README.md) had never passed 20,400 payments a second, and had no plan for a restore, a rotation, an upgrade, a proof or a change of issuer.

## The peak

Its client spent about 100 µs on a payment, which would be 17 cores at 170,000 a second, before its relays between the sites.

| option | for | against |
|---|---|---|
| Let the lab's generator fill the cluster, and record only the check's own payments. | It is little work. | Most payments would go unjudged, and the audits' counts of coins could no longer be exact. It was not built. |
| Make the check's own payments cheap. | Every payment is judged, by all the rules. | It is more code. |

We chose the second, with these changes. They were measured only together.

- A signature takes its nonce from 4,096 that were made beforehand, so it needs no arithmetic on the curve. There are 100,000 owners, and the cluster verifies as ever.
- Nine payments in ten are ordinary ones that share a goroutine and a timer, up to 256 at a time. The tenth is a turn as before, with its rivals, replays and look-ups.
- The streams speak protobuf.
- The checker keeps spenders in an array, decodes the record's seconds side by side, and judges its rules side by side.

At 100,000 a second the check took 4.6 cores with its relays, and the cluster 7.7. Twenty cores then carried 170,000 a second, and 5.2 million payments were judged in eight seconds.

## A restore

A restore from the backup alone may take confirmations back, so "final" cannot be judged as usual. We did not give each rule an exception.
The checker instead drops all that the old cluster said from five seconds before its backup stopped, and every rule must hold for the rest, across the restore. In the other two kinds of restore it drops nothing.
Rule 25 judges what was dropped: a confirmation may become only `LOST_IN_RESTORE`, and a rejection may not become a confirmation.
That hid a double spend within the dropped seconds, so [rule 25 now also judges the old cluster until its end](bugs/1200-check-misses-a-restores-last-seconds.md).

The operator's `--supply` is copied from the plan. Rule 6 then holds the audits to the issuer's confirmed orders.

## Format 3

The format's author had written the check's part for it. Read against [the page](../docs/format3.md), its transfers were right. It had these gaps, which are closed.

- Its secrets and salts were all zero, though the page demands a random secret.
- It had no lineage, and so sent no order in format 3. It had no excerpts.
- It spent a reservation only by the first clause, with a deadline that never came, and sent no bad consent on purpose.
- It did not know `BAD_EXPIRY`, and would have sent such a payment for ever.

What was added from the page matched the test vectors at the first attempt.

## The check's own mistakes

- It took a restored cluster's time from one site's `Info`, though the protocol advises a median. One reply was probably four seconds behind, so one payment seemed to be admitted early. It now relies on the lead shrinking by only a tenth.
- A capture whose deadline was set before a restore had its expiry recorded by the new cluster's clock, so its rightful `LOST_IN_RESTORE` broke rule 25.
- While the authority was being replaced no client had a credential, and rule 15 blamed the status for saying that payments could settle.
- Two clusters on the same three cores starved each other, as they have before.
