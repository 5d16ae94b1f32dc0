# Changing a job's rules without a new level

2027-01-09. Bugs [881](bugs/881-sites-are-called-spare-whose-checkers-are-needed.md) and [883](bugs/883-one-node-holds-up-a-job.md) lay in rules of `Map.Apply`: which nodes stand in for one that is revoked, and which may hold up a job.
Replicas of two releases apply one log and sign the same bytes, so what an entry means cannot change within a level.

| option | for | against |
|---|---|---|
| Change the rules behind a new level. | Each rule stays in one function. | It mends nothing until `finalise`, and a new level would shut out clusters at level 0. |
| Judge in the operator's command. | It can ask for pings. | Jobs run without a command, and an older command would pass by the guard. |
| Let the leader choose which reports go into the entry. | It works as soon as the leader runs this release. No entry changes its meaning. | A reader must know of two places. It can only make a node count as lost. |

We chose the third, in `internal/clustermap/evidence.go`, and added the second for revocations. Leaving out a report is safe, since a lost packet could have done the same, and the signers still ask the groups for themselves.
The leader never makes up a report. So a job still waits for all five nodes of a new group.
