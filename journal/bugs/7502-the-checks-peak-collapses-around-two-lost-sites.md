# 7502. The check's peak collapses around two lost sites

Open. 2027-01-10. It costs time, and never a right answer.

## How it showed

[The outside check](../checking-the-final-code.md#at-the-peak) ran 170,000 payments a second at d130febf, with all five sites and itself on 32 cores. All three of its runs broke ten seconds.
In run 54 payments waited 22 s after two sites were killed, and 24 s after two killed sites returned. In run 55 they waited 15 s, in a spell that began while two sites were dead and lasted past their return.
At f496aaf8 the longest wait of [the same plan](../promises.md#the-check-of-f496aaf8) was 6.6 s, so this may be a regression. The check, the host and the size of the logs differed too.

## What is known

In run 54 every group had a new leader 0.4 s after the kill, and both coordinators were confirming within 0.6 s. From two seconds later the leaders handed over, or stepped down because "no majority follows", again and again.

The check may be the cause. One process is both the client and the relays between the sites, so when it falls behind, the network stalls too.
It took 9 to 12 cores, its timer was up to 1.1 s late in those spells, and the host took up to 17% of the cores. Its client also sends late payments again, and ignores credit.
The lab's benchmark, with the Go client and datagrams, [lost two sites at this rate in 1.2 s](../runs/the-final-code.md). We have not told the two causes apart. A run with the relays in a process of their own would.
