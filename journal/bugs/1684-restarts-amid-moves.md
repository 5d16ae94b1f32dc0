# 1684. Restarts in the middle of moves, beside two lost sites, pass ten seconds

Open, and traced in part. 2027-01-09. This is K134, from the independent check. The runs for K133 and [K94](698-a-wait-at-the-end-of-a-call-off.md) are here too.

## Every run

Each had four cores, which builds and other clusters were using too.

| plan | result |
|---|---|
| `reboots --rate 100 --seed 260013685` (K133) | All kept, at a load of 150. Doubt lasted 10.9 s, and three sound sites took up to 3.9 s. |
| the same | No verdict: by mistake a second run overwrote its record. |
| the same | All kept. Doubt lasted 10.8 s, and three sound sites took up to 4.6 s. |
| `move --small --rate 100 --duration 2m --seed 207046308` (K94) | The status was true. One payment took 2.1 s, under five overlapping faults. |
| the same | All kept. |
| the same | One status was falsely critical, during the call-off and 3 s after the last fault. Payments took up to 2.7 s. |
| `swaps --rate 300 --seed 460801303` (K134) | Three sound sites took up to 22.8 s, at loads of 95 to 209. No answer was wrong. |
| the same | Up to 13.7 s, at a load of 71. We interrupted it after ten minutes, so it has no final reads. |

K133 did not show, but two runs are too few to say that it has gone. Something like K94 showed once in three.
The cores had had no idle time for the nine seconds before that status, in which a site started its nodes, and leaders were evicted as slow.

## One wait of 13.4 s

| seconds | what the nodes' logs show |
|---|---|
| 0 to 3 | Two shards' replicas have been killed in their swaps. They start, load and elect leaders. Two sites are killed. |
| 3 to 4 | Four of the five groups hand over, since somebody has waited for them in vain. |
| 5.5 to 7 | The map puts both shards' new hosts in service. Within 1.5 s both leaders step down, for want of a majority. |
| 7 to 11 | The two sites start all their nodes, on the same cores. All five groups change their leaders, and three need a second round. |
| 11 to 13.4 | The backlog clears. |

The third row has a cause in the product. A host that is put in service changes its name in the transport, which ends its links, and here it is one of only three.
The rest looks like scarce processors ([bug 75](75-scarce-processors.md)). No cure was built. `TestANewHostsLinkOutlivesItsEntryIntoService` shows the third row's cause, and fails. Only the plan shows the wait. Links that outlive the change of name are the next thing to try.
