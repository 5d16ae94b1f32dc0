# Keeping a verdict, and copying only confirmed states

2027-01-05, after cf77e12. Current. It replaces what [damage.md](damage.md) says of forgetting a verdict.

## The problem

An outvoted replica forgot the verdict when it restarted, or when its digest next agreed with a peer's. It then served its checkpoint
again. In the outside trials one wrong state reached all five sites in 22 of 1,000 seeds of `TestOneWrongStateNeverReplacesAllTheRightOnes`.

Outcomes now need two witnesses, which raises a second problem. If two sites return and both copy the third, there are three
replicas and one state. Counting them as three is wrong, and counting them as one stops payments with three sound sites up.

## What we considered

| option | why it was or was not taken |
|---|---|
| A copy is a witness once it agrees with a state of another origin. | Safe, but the case above then waits for a fourth site. |
| The same, but copies count when no other origin can be reached. | That gives up the rule exactly when it matters. |
| Mark a checkpoint as confirmed afterwards, when a later comparison agrees. | The newest checkpoint is unconfirmed for up to a second. With a checkpoint every three seconds, a third of such failures would stop payments (reasoned, not measured). |
| Keep the last confirmed checkpoint beside the newest. | It needs a second list of files to scrub, repair and sweep. |
| **Write a checkpoint's files, and name them in the manifest only once a later comparison agrees.** | Taken. The one checkpoint is always confirmed, and the log is up to a second longer. |

A checkpoint does not wait if the present one is damaged or incomplete, if the majority needs a peer that needs a newer one, or if eight comparisons have failed
to confirm it. The older rule, which counts origins and not replicas, covers those. If all five replicas are copies of one state, that
state stands, since otherwise replacing two lost sites would never end the wait.

`TestOneWrongStateNeverReplacesAllTheRightOnes` passes 400 of 400 seeds. If the wrong replica's checkpoint is made not to wait, 1 of 400 fails:
the right replicas fall behind and copy it, one after another, before any comparison can commit. So while nothing commits, a replica prefers a source that
need not save a checkpoint for it.

An outvoted replica keeps its confirmed checkpoint for as long as its log has room. If none of the five has a state to give, it loads that
checkpoint again, so that a bug which condemns all five does not stop the group for good.

An outvoted replica may win an election, because it may be the only one with the newest log, and only a leader can bring a replica up from far
behind. Its machine is not told to lead, and it hands over as soon as a follower keeps up.

## Wrong guesses

- We first let a comparison at the checkpoint's own index confirm it. Memory can go wrong between the two with no entry in between, and
  `TestCopiesOfAWrongStateDoNotOutvoteTheRightOne` then had two copies outvote a right replica.
- A verdict cannot be final at once. Opinions arrive one by one, so when two replicas go wrong alike, each of the three right ones may hear
  those two first. A verdict is therefore lifted if as many origins turn out to be on the replica's side.
- We first let any peer's request force a checkpoint. In simulator seed 15085 a site with a damaged log thus cost the one up-to-date replica its
  confirmed checkpoint, and two sound sites then copied the unconfirmed one. A request now waits unless fewer than two peers can do without it, or for 30 s.
- We did not let a checkpoint wait if the present one was unconfirmed too. Where checkpoints come faster than a comparison takes, none was ever confirmed again.
- We had a replica ask for a comparison whenever a checkpoint was waiting. A replica that is catching up then made an idle group log entries for nothing.
