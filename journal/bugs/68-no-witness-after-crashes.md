# 68. Payments wait without end for a witness

Mended. 2027-01-05.

## How it showed

In the third outside trials, two sites returned as two others were lost. They copied a checkpoint that nobody had confirmed, so the group had one state and no witness until a fourth site came back. Crashes alone could do it.

## Cause

A peer's request made a source replace its confirmed checkpoint with a newer one that could not wait to be confirmed. And peers asked for what a dead leader's log had required, though the source's own log would have served.

## Fix

A peer asks only for what its own log, and the source's, require. And no request ever costs a source its checkpoint. A peer that needs a newer one, because its log is damaged, waits three seconds for that to be confirmed.
It is then offered the save that the source holds back, as unconfirmed, and the source keeps the old one for everybody else.

We first made such a peer wait for a second sound replica. That kept the witnesses, but broke the promise that one good copy is enough to mend a replica.

What is left takes a third faulty site: if the last confirmed checkpoint is itself damaged while two sites are away, there is nothing to compare with. See [bug 60](60-wrong-state-becomes-the-only-one.md).

## Tests

`TestTwoSitesThatReturnAsTheLeaderIsLostBecomeWitnesses` and `TestADamagedPeerCostsNobodyItsConfirmedCheckpoint` are the cases as they first showed, and `TestRandomFaultsLeaveTwoWitnesses` has the seeds that led to them.
`TestASaveThatIsOfferedUnconfirmedMakesNoWitness` guards the new offer. The planted bugs are `any-request-displaces-a-confirmed-checkpoint` and `held-save-is-offered-as-confirmed`.

## Cost

A replica with a damaged log waits three seconds longer for a lone source. Heartbeats say where a replica's log begins.

## Attack

A second reader ran 1,400 fresh seeds of `TestRandomFaultsLeaveTwoWitnesses`, and 900 with more harms and slow loads. Every run ended with a leader and two right witnesses.
A source may now give up a save that it has written. The rig's machine is a toy, so the reader checked by reading that a real shard and a real coordinator put its changes into the next save, a volume that is being bound included.

After the later changes to polls and to leadership, 400 more fresh seeds of each random test of a group passed: `TestRandomFaults`, its form with slow loads, `TestRandomFaultsLeaveTwoWitnesses` and `TestOneWrongStateNeverReplacesAllTheRightOnes`.
