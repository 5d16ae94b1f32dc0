# Listing every credential

## The problem

The map listed only providers, so nothing could tell [a mistyped serial](bugs/214-mistyped-serial.md) from an operator's.

## The options

| option | verdict |
|---|---|
| Admit only listed auditors and operators, as with providers. | Every credential of the first release would stop working, and a lost last operator's could not be replaced. |
| Have the map refuse to revoke a serial that it does not list. | Old logs hold such commands. Applied again they would make other versions than those that were signed. |
| Keep a register in `offline/`. | Revoking is urgent, and must not need the offline keys. |
| List them in the map, and have the command check. | Chosen. |

The authority alone must be enough to issue an operator's credential. So `issue` signs itself one that lasts only in its memory, and lists the new credential with that.
If no node answers, it says that the credential is not listed, and `credential add` lists it later.

A credential that the map lacks is known by its certificate, which the authority's signature proves. The command looks in `credentials/`, where the first release wrote them, or takes `--certificate`.
If only a serial is left, `--unlisted` bars it, and says that nothing confirms it.

## The cost

Every new cluster's map has the new field. The first release hashes a map after encoding it again, so its programs cannot read one that has.
We ran them against such a cluster, with a cut of the retention pending too. `audit`, `mint` and the wallet worked, since they read no map. `status` worked from the cluster file, and showed no job.
`map` and `credential limit` failed, saying that the map has no leader.
