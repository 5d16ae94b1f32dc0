# 2181. Verify calls a store damaged if it is pruned meanwhile

Mended. 2027-01-09. An outside test of the operator's tools found it. It broke BK2.

`backup verify` named dozens of objects as missing, and exited with 1, if a `prune` ran while it read. It read the pruning's mark only once, at the start.

Now, if it meets a problem and a signed mark has moved, it checks what is left. It does not read sound objects again, and replays again only if its own base was pruned. So frequent prunings do not keep it from ending.
The backup's own reading back already looked at the mark.

`TestAPruningThatOvertakesVerifyIsNotDamageAndHidesNone` failed before. It prunes at every third read in turn, and also loses an object that is needed. The finder's case holds on real processes.

A second reader only read the change, and found no fault: each new round needs a signed mark that has moved, and checks again all that was not sound.
