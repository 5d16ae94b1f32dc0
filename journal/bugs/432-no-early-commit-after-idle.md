# 432. The first payments after a quiet spell have no early commit

2027-01-08. Mended.

`TestAnIdleClusterSendsLittleAndWakesAtOnce` saw 170.8 ms, against its bound of 170. An unrelated change had only moved the validators' random phases.
A follower asked for acknowledgements only once it had borne out an entry. So the first entries took 87 to 94 ms to be voted on, and not 67.

It now asks while its group is idle too. Over eight sets of phases, the test's wait fell from 158 to 171 ms to 146 to 150.
