# 150. On a slow network the status is critical, though every payment settles

Mended in part. 2027-01-06.

## How it showed

A tester of the payment path found it, and so did one of the latest fixes. With round trips of 0.65 s and no other fault, every status said that payments were not being confirmed, while the whole load settled.
That breaks P49 of [the promises](../promises.md). No payment was answered wrongly.

## Cause

The status sends test payments, and gave them a fixed two seconds. A validator also says "try again" until its first probes have been answered, which a client gets past by trying again, and the test did not.

## Fix

Each replica reports the round trip to its quickest majority. If most are over 200 ms, the test payments and the pings get eight times the excess on top, up to nine seconds, and a test that fails is made once more.

**What is left.** A validator gives up a payment or a look-up after a fixed three seconds. It also refuses after a fixed 450 ms of silence, and a coordinator after a fixed 1.5 s without a shard's vote. So the fix helps only up to round trips of about half a second, and **the first case still fails.** Syncs of 0.8 s have the same effect. The payment settles, and a client learns so when it sends it again,
but the status is critical. With real round trips of 1.2 s we saw just that. From 1.2 s on a look-up of a coin has gone unanswered too, so `kestrel mint` failed.
We did not lengthen the three seconds. Clients rely on them to leave a validator whose own links are slow, and a validator cannot tell that from a network that is slow everywhere.

The outside check has also seen three statuses say "No majority" in every group while payments settled. The replicas at three sites had no file descriptor free, so their admin ports could not answer, and the host was very busy.
The status excuses replicas that it cannot ask only if some validator's test payments pass and no validator's fail, so a test that is merely late would give this verdict. That is our best guess, and we have not shown it.
We repeated the fault on a quieter host, with and without load and after founding the map again, and all 11 statuses rightly said that payments were settling.

## Tests

`TestTestPaymentsAllowForASlowNetwork` and `TestTheStatusPassesTheReplicasRoundTripOnToTheTest` hold the fix. `TestAValidatorWaitsForItsAnswerThoughRoundTripsPassASecond` shows what is left, and is expected to fail.
The tester's script was run again, and still shows the bug: with 0.6 s added to every round trip, three of three statuses were critical while the whole load settled, and 42% of the clients' copies got no final answer, as before. With 0.33 s added, six of six were now healthy.

## Cost

On a slow network `kestrel status` can take nine seconds longer. A replica's report has the new field `round_trip_ms`.

## Attack

A second tester took statuses of an idle cluster with real packets, on a busy host. None of 14 was critical with round trips of up to 0.5 s, but 14 of 19 were with 0.7 to 0.9 s, so what is left begins well below a second. By reading, a coordinator still refuses payments when a shard's vote takes over a fixed 1.5 s, and validators still refuse after a fixed 450 ms of silence. `kestrel mint` twice ended with "try again" at 0.7 and 0.9 s, and once failed to look up a coin at 1.2 s.

The last [outside check](../promises.md#what-the-latest-check-left-open) saw one false "critical" just after two sites were killed beside two wrong clocks (r135). We list it here, but do not know that it has the same cause.

## 2027-01-08

Validators and coordinators now lengthen those three timeouts by [the round trip that a group's replicas measure](../one-verdict.md), and tell in their answers to probes. That is the least that any replica has,
so a validator whose own links are slow still gives up after three seconds. The test with trips of 1.5 s must now pass. The tester's script was not run again, and the false "No majority" is still not traced.

## 2027-01-10

By reading, every false verdict that is left needs test payments that fail at four sites. Those were tried once, for two seconds, and a failover or a busy moment can take as long. Their failure is critical by itself.
It also withdraws the excuse for silent replicas, and ends the status's wait for followers that have yet to apply the tests. With two sites lost, one such follower made two voters of three, and so "No majority".

A status that would be critical now tests once more, if the first reports looked well, a group has a new leader, or a validator has confirmed payments meanwhile. A real outage that the reports show costs no more time, and a blocked way in an idle cluster two seconds more.
`TestTestPaymentsThatFailOnceWhilePaymentsSettleAreRepeated` holds that. **The sightings themselves were not reproduced,** and tests that are late twice still give the false verdict.

On 100 machines the cause was another: [the test payments took seconds to make](../the-large-size.md#the-status).
