# 6501. Old payments starve in a long overload

Open. 2027-01-10. No answer is wrong. It may be [3900](3900-an-outages-backlog-is-not-served-oldest-first.md) again.

On fifteen machines, `overload` had 538,000 payments given up after 25 s, in seconds whose median was 11 s. There were 3.2 million answers of "overloaded". The ten generators gave up from none to 114,000 each.

We guessed that refused payments, which must earn their repeats, were passed by new ones that only wait for credit. 272daf19 gave the credit to the refused ones first.
But the sender's model did not starve without that, and two simulated overloads went from 93 and 79 s to 80 and 79. So it was reverted.

The spread between the generators suggests that they did not get equal credit. A stream that has been served nothing gets credit for eight payments, and a distant one's grows more slowly. That has not been measured.
