# Releasing a range last, and taking nothing but a goal from the map

2027-01-05, after b865e81. Current. It replaces what [moving-ranges.md](moving-ranges.md) says of the release and of hints.

## The release

A source released its ranges before the destination had their last changes, and only its leader knew how far the copy had come. If two
sites were lost just then, the new leader copied everything again while the ranges had no owner. Payments waited 4 to 8.5 s (finding 41).

The source now releases only after the destination has committed the whole copy. The trials' prototype did the same, and measured 1.1 to 1.3 s.
We changed three things in it.

- A destination never drops a whole copy for a new stream. In the prototype it could, which left the ranges to a second copy.
- A leader that takes over during a pause calls the move off at once. It cannot finish in time, so waiting 0.8 s for that gains nothing.
- The word of the release goes to all five of the destination's replicas. Trying one site at a time could cost 0.8 s when two are lost.

`TestTwoSecondsHoldInTheMiddleOfAMove`, on eight cores, gave these longest waits in seconds. Each figure is one run.

| fault | no move | while copying | just after the release |
|---|---|---|---|
| two sites vanish | 0.89 | 0.97 | 1.24, 1.28 |
| the source's leader is killed | 0.69 | 0.90 | 1.05 |
| it is stopped gracefully | 0.33 | 0.69 | 0.82 |
| every process is killed and restarted | 2.04 | 2.81 | 2.95 |

Our first version had a witness only for the release. The reviewer showed that one flipped bit at the source's leader could then report a
released move as called off, and the only whole copy would be dropped. Now every stage from the release on is told only with a witness.

## Hints

The map carried hints of owners and handovers, and coordinators copied them into their logs. One false handover there turned a fifth of
confirmed payments into "rejected" (finding 28). Checking the hints in the map was no cure, since the map cannot know what is true. So they are gone.

- A coordinator logs a handover only from the group that made it, and makes one only when each new home has answered.
- Validators and the other coordinators ask for the table of owners while ranges are moving, and when a request fails. A cluster that has never changed sends nothing.
- A validator takes any coordinator's word, because a wrong guess costs it only a resend. If it took only each maker's word, a validator
  that restarts while one group has no majority could not find the homes of the payments which that group has handed over.

## Large ranges

A range of a million coins did not fit one frame, and no audit finished. A range over 4 MiB is now read in pieces, chosen by one
byte of the hash. An offset would not do, because the order of a range changes between two reads.
