# Renewing certificates, and replacing the authority

2027-01-08. Current. [The page](../docs/certificates.md) has the steps, and [the traps](traps.md) C1 to C3.

**Problem.** Every certificate expired 3,650 days after `kestrel init`. A run with a lifetime of 35 s showed that no node logged a word of it, and that the status's advice could not help.
A new certificate for one node took a move, which changed its ports.

We reasoned about these options, and built only those that we chose.

| question | chosen | rejected, and why |
|---|---|---|
| Where is the step recorded? | In `ca.pem`, by which authorities it has, and which comes first. One write commits a step. | In the map, which a stolen authority can sign. In a second file, which could disagree with the first. |
| How do nodes take it up? | They restart, in the order of an upgrade. That also ends every connection that rested on the old authority. | Reloading would save fifteen restarts of a site, but every port would have to find and close such connections. |
| And callers? | They read their files again as they run, and the client reopens one site's connections at a time. | A bank's service is one process, so each restart is an outage. |
| Which credentials are old? | A caller's serial begins with its authority's id. | A new field in the map, which needs a level. |
| Who still uses one? | Nodes report the serials that they have let in since they started. | Waiting until each holder has been seen with its new one. An auditor may call once a month. So one that is idle is only named. |
| How are old backups read? | `ca.pem` keeps retired authorities in comment lines. | Signing the index again breaks its chain, and objects are immutable. A second file would be forgotten. |
| And a node's saved map? | `finish` waits for a version that only new certificates signed. | Reading it with retired authorities would keep a map that a thief had forged. After `replace`, nodes start without one, and the map's replicas sign their own state again. |
| What helps after the expiry? | `replace`, which a theft or a lost key needs anyway. | Signing the same key again with later dates would be a third procedure, and every holder would still need new files. |

A checker's stamp key comes from its credential. Only a leader noticed a new one, by a stamp that failed, so each follower would have refused payments when it came to lead.
A checker now tells all coordinator replicas when it starts, and they ask again.

The test of the day of expiry found that `reissue` could not recognise a file of a retired authority. It wrote the new credential beside it, where no running caller looked.

## Figures

`kestrel-lab bench --local --wan reference --workload payday --rate 170000 --coins 3000000 --change restart`, on 18 cores with IFMA of a machine whose other cores were busy.

| run | longest wait | over 2 s |
|---|---|---|
| each site restarts as soon as the last is whole, which is 1 to 2 s later | 9.5 s | 2.5 million |
| with three seconds more between sites | 17.0 s | 3.4 million |
| the same, on a later commit that used 47 µs of CPU a payment in place of 56 | 1.57 s | 0 |

So these runs do not show that the pause gains anything by itself. `kestrel upgrade status` keeps it, though [the bench does not](operator-trial.md#the-pause-between-sites), because the backlog of one restart lasts two seconds, even in the third run.
In the second, the restart of a site that led nothing cut the rate to about 110,000 a second for over ten seconds. We did not find whether that was the machine or the window.
In the third, each such site cost a p99 of 0.64 to 0.85 s, and the longest wait came when the leading site stopped.

The same command, with that pause, on another machine with 32 threads and no IFMA. Its host took cores from four of the runs, and two of those had fallen behind before any site restarted.
No answer was wrong, every audit balanced, and after each rotation every port refused the old authority's credential.

| change | cores that the host took | longest wait | over 2 s | unanswered |
|---|---|---|---|---|
| `restart` | 0.3 | 1.40 s | 0 | 0 |
| `restart` | **7.4** | | 3.9 million | 780,755 |
| `restart` | **7.9** | | 4.7 million | 763,396 |
| `rotate-authority` | 0 | 1.54 s | 0 | 0 |
| `rotate-authority` | **2.6** | 2.57 s | 30,643 | 0 |
| `rotate-authority` | **5.6** | | 7.2 million | 2,865,574 |

So a restart misses its aim of 1 s, and one run is too few to show that a rotation keeps to 2 s. In both quiet runs the longest wait was at the leading site, as that stopped.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

The clock of the machine that has `offline/` decides only when a new authority expires, so check the date that `authority begin` and `authority status` print.
Earlier releases also took its first day from that clock. If they dated one ahead, run `authority begin` again with this release, or [replace it](../docs/certificates.md) if it issues already. Unpack with this release too.

After `authority reissue`, the status waits for any caller whose last call was with its old credential, until it calls with the new one. It only names those that have not called. `--wait` gives up after ten minutes in which no caller does. To go on without one, revoke its old serial.

A step is refused until every node reports the one before, and while a job is adding or moving a node. You can interrupt any of them. Run again, it only writes the bundles that are still needed.

In `authority replace`, a node that a job awaits gets a credential too. If it has not been installed, `unpack` passes over it, and you [start it](../docs/changing.md) after step 3.
If the map has lost its majority, [found it again](../docs/changing.md) before step 3. That takes the copies which the nodes saved under the old authority.
A thief could have signed those, so if only one site has some change, the command stops, and asks you to read that copy.
