# The last review of the round

2027-01-08. A reader who had written none of it went through the changes from 04dc3138 to 5eeeb0a2 that touch money, audits or secrets.

It found three bugs, all in the new coin key, and all mended: [730](bugs/730-running-clients-kept-the-stolen-coin-key.md), a leak;
[731](bugs/731-restore-with-a-stale-coin-key.md), a loss in a restore; and [732](bugs/732-killed-coin-key-add-spoiled-a-bundle.md), a bundle that was refused.

## The coin key

We followed the manual on a cluster of 30 processes, with checkers, ten hosts' directories and real bundles. During the first activation the bank's service made about three payments a second, and audits ran.

| tried | result |
|---|---|
| across an activation: receipts, proofs, a capture, a release, a repeat by key, an order signed before, the JavaScript example, a wallet's restore | right |
| `issuer recover` and a succession, with an authority coin of a later version | right |
| a service that runs through the activation | bug 730 |
| `add` repeated, out of order, or on a stale or rival `offline/`; `bundle` from a stale one; an old bundle unpacked late | refused, or harmless |
| `add` killed at ten moments | one key in all bundles, but bug 732 |
| a second version amid a revocation, a move and `refound-map` | The revoked node got no key, and activation waited for the move. |
| a validator put back six times to its old key and map | All 22 audits balanced. |
| a restore from a backup that stopped before the second activation, with claims | Nothing was lost, and new coins took version 2. |
| a plan with a stale `offline/` too | bug 731 |

We saw two gaps in the code, and left them. Neither was reproduced.

- A validator whose key file and map have both gone back can tally until it hears of the new map. That audit would say that two sites read differently. Refusing to tally any unknown version would hide real damage.
- A restore can still lack a version if the store and `offline/` are both from before it, and there is no record or claim. Questions about its coins then get "try again", so `wallet recheck` should fail until that version is added and activated again.

## Audits, pruning and pre-votes

**The cut does not depend on the leader.** It is fixed by where each shard's log has the marker, and a move ends the views in those same logs. A new leader that repeats the marker opens none again.
We slowed the simulator's audits by 2.5 s, so that more would outlive a leader. In 120 seeds from 111255658797750, a new leader let a reader go on 196 times, 46 of them during a move. None of 5,628 audits was wrong.

**The pruner's clock** cannot make replicas differ at the base level, since the leader too applies the entry that it decodes. The stored data of bccdaaf2 still opens and replays.
**Pre-votes** decide no election, and we found no case in which the new rule blocks one. Those two changes, the backup's, the pay-list's, and the resting of payments at a paused range were only read, and run in the simulator where it reaches them.
At 5eeeb0a2, 70 seeds from 107855493768424 that end in a restore had no violation.

## The wallet's store

A throwaway test had 24 owners update a store at once, with sweeps of random size, and compared it with a model. It copied both files before random commits, and opened each pair, and each mirror with an older store.
In ten runs, one under the race detector, none of 397 copies lacked an acknowledged update or had half of one. An old mirror was always refused.
The standing tests of kills, power cuts, torn commits and the wallets of bccdaaf2 passed, before the last change to the sweep. Three of the ten runs came after it.

## P-256 in the lanes

We found nothing that it accepts and the standard library refuses. We read the range checks, the signed digits, the exceptional additions, and the comparison of x with r and r + n.

The generator proves its formulas before it chooses registers. So we wrote a separate interpreter for the assembly itself, which keeps bounds and a random evaluation for each word.
In all seven kernels no word wraps, no factor passes 52 bits, and every stored limb keeps its bound. The results equal the textbook's affine formulas, also when arguments share memory. The interpreter noticed each of 60 instructions that we dropped.

## Not tried

A thief's validator or map replica was only reasoned about. We ran no checker that lacked a key, no `unpack` with separate users or systemd, no heavy load with two versions, and no restart of the validators under load.
We did not read the day's changes to leadership, windows, the sender or the transport.
