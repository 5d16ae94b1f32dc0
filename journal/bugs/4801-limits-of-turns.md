# 4801. What turns do not exclude

Limits, but for the first and the last. 2027-01-10. Found by reading, while building [turns](../one-fence.md).

- **After a restore of the cluster that had no claims from the store,** any copy that is as late as the restored turn may go first. It would repeat what the latest copy did after it, and the latest would be stale.
- **A copy that an earlier release runs** takes no turns. It goes stale only if it finds the two last marks, which the cluster keeps for as long as it keeps outcomes, and for which it looks back 35 days. Before any copy is converted, all the limits of [marks](../wallet-marks.md) hold.
- **Two copies of one running machine** that draw the same random bytes make the same turns. They send the same payments, but each reports the sale.
- **One provider can fill a shard's 65,536 turns,** at the price of ten questions each. Stores that have one go on, and new ones at that shard cannot pay or sell until a shard is added. A quota for each provider would need shards to know whose each key is.

We looked again for a cure of the first. Such a copy has the bytes, and gets the answers, of a store whose last turn was the restored one. Only its owner's word could tell them apart.
To demand that would stop every store that gave no claims after each restore, to guard against an old copy that is started before the latest. We did not build it.

That would be a cure, since a store that is accepted doubts all that came before. So the case is a known issue, and no limit. The plan now [names such a store](902-short-file-of-claims.md#the-cure).

The second has no fix either. A released program cannot be changed, and a cluster below level 3 may store nothing that the last release cannot read, so it can hold no turn.
To refuse all payments there [was tried](../one-fence.md#released-stores), and left an operator unable to mint while an upgrade could be rolled back. The upgrade is the cure.
