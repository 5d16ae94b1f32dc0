# A review of stamps, before they were built

2027-01-08. In the design, a validator and a *checker* each derive a swap from the signed payment, and a coordinator's leader takes only swaps that bear the checker's keyed hash, the *stamp*.
A model that wrote none of it read the design against the code at `4625184b`. Nothing was run, so times are estimates. The design's own traps are D1 to D8.

**The core is sound:** once stamps are required, neither one validator nor one checker can change a coin without its owner's signature. The flaws are in turning them on, the keys, the wallet and the audit.

## A simpler design: one key for each checker's credential

Random hourly keys, used once two seconds old, add two seconds to a whole cluster's start. Two quick restarts of a checker also void its stamps in flight.
Instead, **derive the key from the checker's private key with HKDF.** That deletes the rotation, the second key and the wait.

The checker still sends it to every coordinator replica each second. A replica asks when it starts, and when a stamp names a key that it lacks.
The cost: after a coordinator is stolen, give the checkers new credentials. A shared key file would need no messages, but must reach running coordinators and could not be replaced with today's commands.

## Traps

- **D9. The thief keeps stamps off.** They begin "once every validator reports stamps", so a stolen one never reports. End the job that adds checkers when those are ready and a fixed notice has passed, whatever validators say.
- **D10. A new log needs no stamps.** After `init` or `add-coordinator` the ledger is empty, so a forged swap can precede the logged need. Require stamps if the ledger **or** the topology says so, and log the need before a first Admit. `Map.keeps` and `Succession.checkWork` must keep it.
- **D11. "Confirmed" is a lie too.** The thief drops a redeem and says "confirmed". The bank credits reserves while the coins live, which makes money. For a transfer, the wallet gives up its inputs for change that does not exist. So the wallet and issuer need a second site for *every* final answer, and for "absent".
- **D12. So is "too old to say".** The thief says it of a fresh payment. In `wallet.recall`, honest sites report the inputs unspent, and the wallet concludes "expired". The payer pays from other coins, and the thief submits the first payment. This answer needs a second site too. Tell sites apart by certificate, and let no retry return to the first. "Undecided" is no agreement.
- **D13. Checking afterwards misses 5 ms.** A site's batch at the peak has 1,360 payments: 10 ms of a core, or 34 without IFMA. Send each part from `worker.start`, so that both sides verify during the interval. Join the stamps after `finish`, without blocking a worker. Keep the bytes until then; `submission.start` drops them. Only a refusal of a payment that the validator passed is an alarm.
- **D14. Silence is the wrong test.** A checker that is stopped for 90 ms in every 100 is never silent for 100. Go by the oldest request's wait, copy it to the next checker, take the first answer, and keep to that one. Allow a far checker its round trip. Keep its link open, or two timeouts and a handshake exceed 300 ms.
- **D15. Levels strip stamps.** `env.Sender` uses the old `Submit` for five seconds after a rise, so D9's notice must be longer. An absent stamp is a bad one. The old `Answers` cannot hold `Unstamped`, and a reader would refuse the whole frame: send `Unavailable` there. `init` must found the map at level 1.
- **D16. Keys are passed on.** `Server.take` relays whatever a follower does not consume, and machines are replaced. Keep keys in `coordinatorRole.Hear`, under the sender's name from TLS, and drop one when its generation changes or is revoked. Validators choose the name in a stamp, so the leader must never act against a checker for a bad one.
- **D17. One host has both.** Placement, adding and moving must refuse a checker on a validator's host, except in a trial.
- **D18. A second supply can be the thief's too.** A stolen coordinator at site a has site b relay its `Supply`, and then gives the "second" answer itself. Count only the new kind, which is never relayed, from **two** sites. Each answers once it has applied the leader's barrier and decided the orders before it.
- **D19. A stolen shard replica needs no relay.** Its site reads a quarter of its shard, so it can put its own coin into `View.Minus`. Only the audit that leaves its site out sees the money. Never read that site's replica; `askReader` can today. Then promise detection within five scheduled audits, or else read each stretch at two sites.
- **D20. The list of shards is one node's word.** `Auditor.begun` takes it from any coordinator. Require group 0, and that the views cover every range once.
- **D21. Founding the map again** (bug 187). Three replicas that *moved* can also sign a forgery, within the present epoch, and a cluster file's version 0 believes them. Use a copy only if nodes at two sites hold it, or if every copy so held knows its signers. List any other, and join it only when the operator names it.

## What is sound

- Hashes enter a coordinator only by `intake.submit`: through `add` or `fillIn`, directly, relayed or held by a candidate. One check at the top of its loop covers all. Retries and successors use the log or that memory.
- A `Submit` with a trial is echoed and never delivered. `Ask` and `Lookup` change nothing, and answer only their sender. Validators cannot send orders, relays, handovers or log time.
- A replayed stamp is a copy of a true payment, so expiry, withdrawal and re-homing need no new rule. A stamp needs no clock.
- An order's hashes become bound to it, so a stolen validator can no longer settle a mint whose authority coin is spent.
- A checker may send only stamps and keys, so a thief there can only delay and watch.
- The level never falls, and checkers need level 1, so no rollback removes them.

## Limits to state

Any validator with any checker can mint, and both run the same decoder. Either can make two of its own payments share a tag with about 2^64 hashes.
A validator can still flood, claim a false `Age`, and falsify its tallies. A thief who leads a coordinator can hide as much money as the orders that it decides, since it chooses their verdicts and audit numbers.

## Where it goes

- Code the stamp in `Submit.Code`. Hash `Swap.Code`, which checkpoints share; `codeAfter` depends on the neighbouring swap.
- About thirty comparisons with `Validator` mean "has no log". Replace them with one method of `Role` first. `Role` also needs `Level`, or `Map.allows` lets a checker into level 0. Leave `Node.Code`, which is in shards' logs.
- `writeNode`, `mayRevoke` and `wasRemoved` need the role. `keeper.trim` discards `Report.Validator`. Callers' cluster files must name no checker.
- A test payment's output falls by its id. Draw inputs once for each shard, vary the nonce, and do that off the loop.
