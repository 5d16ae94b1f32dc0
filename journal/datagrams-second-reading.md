# A second reading of datagrams, the take-over and many providers

2027-01-10. Current. A second reader, who wrote none of it, read e5397d0c to 69bc768b for losses, wrong answers, leaks, crashes and hangs.
It covers [datagrams](lost-packets.md), [a new leader's first seconds](first-seconds.md), the early pre-vote, and [many providers](many-providers-under-load.md).
Only small tests were run, and no cluster. We found no loss and no wrong answer.

## What was mended

| bug | |
|---|---|
| [6860](bugs/6860-a-block-outgrows-its-packets.md) | A node crashed when it repeated a block after its packets had shrunk. |
| [6861](bugs/6861-a-link-outlives-its-greeting.md) | A link whose greeting could not be answered stayed open to datagrams. |
| [6862](bugs/6862-a-bad-look-up-ends-the-streams.md) | One look-up of an impossible coin ended a client's streams at every site. |

Packets and reports had no fuzz target. `FuzzPackets` and `FuzzReports` now give them a stranger's bytes, and bytes that a stolen node has sealed. Neither found anything in 100,000 inputs.

## Datagrams

| question | finding |
|---|---|
| Can a key and nonce be used twice? | No. The secret comes from the TLS session of a link's first connection, which serves no other link. Each direction has its own key, and each number seals one packet. Keys change every 2^23 packets. |
| Can a packet pass for another link's, or count twice? | No. The header is authenticated, the link names the sender, and a number must be higher than the last. Pieces then meet the same checks of kind and checksum as on TCP. |
| What does a stranger's packet cost? | A look-up in a map. With a link's public id, it also costs one decryption, and once for each link a small record and a key. It gets no answer. |
| What can a stolen node make us hold? | For each link, one block in the making, 128 that wait, and the 16 MiB of early pieces that TCP allows too. |
| Do a revoked node's datagrams stop? | Yes, with its link (`TestARevokedNodesDatagramsAreNotDelivered`). Each read also checks the certificate's expiry. |
| Is a blocked path left to TCP? | Yes, in either direction, as the existing tests show. One that loses only large packets is tried again and again: in the model it took 1.3% of the bytes (`TestAPathThatLosesOnlyLargePacketsIsSeldomTried`). |
| Does it work beside 1952eb96? | By reading, yes: nothing is sent below level 3, and the greeting is unchanged. We ran no mixed cluster. |
| Is the operator told? | The manual and the changelog name UDP and the buffers, and systemd's sandbox allows UDP. They did not say that answers go back to a port that the sender's kernel picks, and now the manual does. |

## The take-over and elections

- **A late copy is answered at once** only from what `confirm` has remembered. That has one caller, which judges no batch before it is witnessed. The tag, the tail and the expiry must all match.
- **A candidate's backlog** is only delayed and put in another order. Each request passes the same `serve` as before.
- **The expected load and the credit** decide when a payment starts, and no outcome. The added credit is at most a second of the usual load. We did not read the rest of package `window`.
- **Pre-votes** that are kept or asked for early decide only when a term begins. `considerVote`, `countVote` and `countUnproven` are unchanged, so the rules for a replica that has lost its disk hold as before. No read rests on a lease.

## Two sites' word

- A payment still ends only through `bearOut`, which needs two sites that certificates name. The change to `told` only picks which answer is kept.
- A look-up on a stream counts for the site of that connection's certificate, and `askTwo` takes one list from each site. Its longer patience changes only when the others are asked.
- A stream's unanswered look-ups count against its caller's memory.

## What is left

These cost only time, and are in the known issues.

- A path that passes polls but loses large datagrams is tried again about every five seconds. Each try holds the lane up until its blocks have failed twice. A rest that grows with each failure would mend that.
- A node sends its reports from the address that its routes pick. If it was dialled at another, they are dropped, and the link keeps to TCP. No metric shows that a link does.
