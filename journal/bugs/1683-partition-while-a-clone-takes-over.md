# 1683. A partition stops payments if it comes just as a clone takes its original's place

Open, and forced. 2027-01-09. An outside test saw payments stop for the 13 s of a cut, beside a leader's clone. That breaks the last part of F5. No answer is wrong.

## How it shows

Three runs on real processes did not stall: with a clone beside its original and two sites cut off, with the clone on those two sites' side, and with a clone that had taken over first. Their longest waits were 0.4, 0.2 and 1.1 s.

In the simulator, the clone is first given all four peers, and then each copy gets two. Neither side commits if that cut falls within about a round trip of the clone's nonce.
`TestOneSideGoesOnWhenALeaderAndItsCloneShareThePeers` shows it, and is expected to fail. We cannot show that the outside test met this very case.

## Why no rule removes it

Each side needs its copy's vote, and only one copy may count. Before the nonce that is the original, and after it the clone.
Move the cut forward, one message at a time. Each step changes what only one side has seen, so the original cannot stop counting at the very step at which the clone starts. Both must never count, so at some step neither does.

The only way out is never to let a copy take over, but a clone looks just like a restored disk, which F2 says must be mended.
