# 430. Copies swamp the checkers

2027-01-08. Mended. Never released.

A validator copied every request that had waited 50 ms to another checker, and again after each further wait. When all checkers were short of cores, the copies made the shortage worse.
On 32 threads without IFMA, three runs gave up payments, with checkers at 51, 66 and 169 µs a payment in place of 26. We infer the copies from those costs, and did not count them.

Now, while a checker goes on answering, only one of its late requests is copied in 250 ms. If that copy wins, the validator moves, as before. A silent checker's requests are copied as soon as they were.
Two of the three cases were run again, and took 29 and 27 µs with every payment answered. The host took less from those runs, so that is not proof. `TestCheckersThatAreAllSlowAreSentFewCopies` counts the copies.
