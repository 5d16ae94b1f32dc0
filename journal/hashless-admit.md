# An Admit without hashes

2027-01-04, at b36d1db. Current.

The safety argument is the comment on package `coordinator`. This file says why the design is as it is.

## The problem

Nearly half of the bytes between sites were the coordinator's log, which held every hash of every payment. The shards'
logs held them again. The coordinator's copy had two uses: a successor repeated Prepares from it, and started retries.
Both are rare. The aim was at most 900 bytes for each payment, with no cost in safety, in promise 5 or in a failover.

## The options

| option | verdict |
|---|---|
| Keep the hashes in every Admit, and shorten the other encodings | Built: `ee79eca` is the last commit that has it. It saves 6%. |
| No hashes in any Admit, and a failed attempt un-admits its payment. This was the plan. | Set aside on paper. A payment could expire between two attempts, so losing a race for a lock could reject it. A failover would also take a waiting payment's rank. |
| No hashes in any Admit, and a payment stays admitted | Set aside on paper. A retry's reservations would lapse while a successor waited for the hashes, and a contested payment would end only if its client was still asking. |
| **No hashes for first attempts; retries are logged whole** | Chosen: `f43ace6`. Every story about rivals passes unchanged. |

Smaller choices:

- **The Admit lists the attempts that touch each shard.** The alternative was an attempt's index in every share and
  vote, which the shards would replicate. This way a successor or a follower needs no map of hashes to shards.
- **An inquiry is a Prepare without shares.** A shard already stored its first answer to a batch and repeated it, through
  horizons and checkpoints. "Never" is that rule applied to no shares, and needed no new state.
- **No new message asks for the hashes.** A validator already sends its unanswered payments to a new leader. They travel
  while the inquiries do, so the retry can usually start when the "never" arrives.
- **Withdrawal waits three seconds.** Withdrawing at once would let a failover expire a payment whose validator is still
  waiting. Waiting for the expiry would count a payment as in doubt for minutes. Its coins are free during the wait.
- **A copy must have the same expiry.** A retry's Admit does not look for an earlier outcome. A stolen validator could
  otherwise strand a swap under a confirmed mint's tag, and have that mint counted again.

## What changed for a client

Suppose that a first attempt is admitted, its leader fails, the attempt then fails, and nobody sends the payment to the new
leader within three seconds. The payment used to be retried all the same. Now it is undone, and settles when it is sent
again. A client cannot tell this from a payment whose Admit was lost, which could always happen.

## The other bytes

`go test ./internal/lab/scale -bench Leaders/gathered`, with its counter split by hand into kinds of frame. A payment has two
inputs and two outputs, and there are five shards. The figures are bytes between sites for each payment.

| | before, `b531e7e` | shorter encodings, `ee79eca` | no hashes, `f43ace6` |
|---|---|---|---|
| the coordinator's log | 623 | 591 | 74 |
| the shards' logs | 578 | 529 | 529 |
| Submit | 122 | 118 | 118 |
| answers | 14 | 14 | 14 |
| all | 1,338 | 1,253 | 737 |

Decisions, resolutions and a horizon's open batches are now sets of indexes, at a sixth of a byte each. An expiry is its
difference from the one before, and a share's two lengths take one byte. Of the shards' 529 bytes, 512 are hashes.

Three savings were left. An input could travel as its 24-byte name, which would save about 75 bytes, but the shard's table
and its held hashes would need a second kind of key. A vote takes a byte, but crosses between sites only when leaders
are spread. The leader's answer repeats a follower's, but is the fallback for it.

## On real processes

```
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 12s --json
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 15s --fault two-sites --json
kestrel-lab bench --local --wan reference --workload conflict --rate 100000 --duration 8s --json
```

Three runs of each commit, in turn, on a 32-core machine whose host took some of its processor time. Waits are in ms.
No answer was wrong, and none took two seconds.

| | with hashes, `ee79eca` | without, `f43ace6` |
|---|---|---|
| **calm:** bytes between sites | 1,225, 1,225, 1,225 | 715, 715, 715 |
| from the busiest site | 1,108, 1,108, 1,108 | 598, 598, 598 |
| bytes written to disks | 1,901, 1,904, 1,898 | 1,158, 1,159, 1,159 |
| server CPU, µs | 73.1, 70.7, 69.4 | 63.5, 69.3, 67.8 |
| of that, coordinators | 19.8, 17.4, 16.9 | 13.8, 15.4, 15.1 |
| p50 | 151, 162, 150 | 143, 154, 150 |
| p99 | 371, 301, 219 | 202, 266, 256 |
| **two-sites:** longest wait | 1,511, 1,551, 1,514 | 1,131, 1,455, 1,373 |
| worst second's p99 | 1,184, 1,216, 1,242 | 1,018, 1,299, 1,286 |
| seconds until whole | 22.6, 24.6, 21.3 | 16.8, 17.2, 17.5 |
| **conflict:** bytes between sites | 1,356, 1,356, 1,355 | 826, 826, 824 |
| rivals' p99 | 381, 394, 376 | 371, 333, 355 |
| server CPU, µs | 104, 110, 110 | 107, 109, 107 |

The bytes, the coordinators' CPU in calm and the time to become whole are clear gains. The calm waits are within the noise.
In the failover the longest wait was shorter, but the worst second's p99 was 4 to 7% worse in two runs of three. In the
simulator, the longest wait of ten seeds of `two-sites` was 1,462 ms with hashes and 1,450 without.

## Testing

`internal/lab/story/inquiry_test.go` has the stories, and eleven planted bugs break one rule each. The shard's model makes
inquiries too. The simulator's fault `strand-prepares` holds a leader's Prepares back and then cuts the leader off, and most
seeds shorten the wait for a copy. The last 5,000 fresh seeds had no violation. A shard voted "never" in 2,700 of them, a payment
was withdrawn in 321, and a copy came during its withdrawal in 79.

The first 5,000 seeds had two failures, both of our own mark of ten seconds for ending doubt, and 5,000 seeds of
`ee79eca` had four. We suspected the extra round after "never", but only one of the two had such a round. Both plans had one
payment in a batch and a tiny backlog at the shards. With hundreds of batches open, the horizons alone filled that backlog,
so most orders were dropped and waited for their resend. Both seeds pass with horizons written as sets, though any
change also shifts what a seed does. With that plan forced on 400 seeds, the longest doubt was 6.9 s with hashes, 9.1 s
without, and 7.8 s with the shorter horizons. The last 5,000 seeds say less about this case, because the simulator had
meanwhile been given smaller bursts for such plans. An order that a full shard drops is still found only by a timeout.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

**If the Prepare was lost,** the new leader cannot repeat it, since the Admit has no hashes. So the shard stores the vote *never*, which counts as busy, and which it repeats if the Prepare
arrives late. The payment is retried with the hashes that its validator sends again. If those do not come within
three seconds, the leader *withdraws* the payment, which is then as if it had never been admitted. The comment on package [`coordinator`](../internal/coordinator/coordinator.go) explains why this is safe.
