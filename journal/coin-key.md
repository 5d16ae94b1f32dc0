# A new version of the coin key

2027-01-08.

**Problem.** Every validator has `coin.key`, and validators are the likeliest machines to be taken. Its thief could read the amounts in the shards for good.
Coins and hashes already had a byte for the version, and the file already had a line for each.

**Design.** Genesis vouches for version 0, and the map lists a fingerprint for each later one. A node hashes only with the versions on which its file and its map agree.
The map takes a fingerprint once every validator and checker reports it.

| question | chosen | turned down, and why |
|---|---|---|
| A payment has a version that the validator does not know. | "Try again", always. | "Invalid" is final, and the same bytes may settle at a validator whose map is newer, or next year. |
| A validator lacks a version that is in use. | It refuses providers' calls as unavailable, and tallies nothing. | We first refused only the payments and coins of that version. A wallet of bccdaaf2 then kept asking that validator about its coin, and gave up. Stopping the node would hide the cause from the status. |
| A checker lacks it. | It drops the request, so the validator asks another. | A refusal is an alarm, and maps differ for a moment at each activation. |
| An audit meets a new coin before the tallier's map allows it. | A tally reads every version in the file. | It would count as damage. |
| `add` is run twice. | It takes the version's number, so a repeat only writes the bundles again. | Without the number, a repeat after `activate` would make another key. |
| `add` is run on two copies of `offline/`. | No command overwrites a key that the new file lacks. | The second bundles could destroy every copy of a key that has coins. |
| A stolen leader of the map invents a fingerprint. | Each signer asks the holders itself. | No node would have that key, and the list only grows. |
| A restore's logs are later than its stored map. | The new map lists every version in `offline/`. | Coins of the last seconds would be frozen. |
| A site is lost. | Activation waits for it, or for its nodes to be revoked. | An excused site would return with neither the key nor the map, and could unbalance an audit. |

**Cost.** A coin's hash has one more comparison, and the check for flipped bits about a microsecond more for each batch and version. We did not time a load with two versions.

**Left.** Nodes read the file only at their start. The load generator and the simulator use only version 0.
