# 6501. Old payments starve in a long overload

Mended in the Go client, but not measured again on separate machines. 2027-01-10. No answer was wrong.

On fifteen machines, `overload` had 538,000 payments given up after 25 s, in seconds whose median was 11 s. There were 3.2 million answers of "overloaded". The ten generators gave up from none to 114,000 each.
In a later run the oldest waited over 40 s.

## The cause

At every generator, each second's waits fell into two heaps: about 11 s, and 35 s or more. So the order was lost inside the client.

Refused payments take the places of new ones, but only until they have stalled for a second, as in an election. From then on they must earn their repeats, and while the cluster's queues are full
they earn only a fifth of all that is sent. Newer payments, which were only waiting for credit, took the rest.

## The cure

While new payments have waited a second for credit, a retry that settles earns four more (`sender/backlog.go`). So the backlog soon has all the credit. Payments that are always refused earn nothing, and keep no others out.

In the sender's model, the longest wait fell from 37.5 s to 26.6, where strict order would give about 26 (`TestRefusedPaymentsGoBeforeNewerOnesThatWaitForCredit`).

## Wrong guesses

- The spread between the generators suggested that they did not get equal credit. That may be so, but it does not explain two heaps at each.
- 272daf19 gave the credit to refused payments first, earned or not, and was reverted for showing no gain. Its idea was right. Its model had no queue in the cluster, and so did not starve.
  Ours starved only once it had both that queue and a spell in which all that waited was refused at once. And the 80 s of the simulated `overload` is about what strict order gives there.
