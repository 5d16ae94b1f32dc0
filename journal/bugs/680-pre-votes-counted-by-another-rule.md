# 680. Pre-votes were counted by another rule than votes

Mended. 2027-01-08. No answer was wrong.

## How it showed

Three of some 2,000 fresh seeds failed at 04dc3138. In 42300798999773 and 37339968214326 a shard had no leader for 25 s after all five sites were healed. In 112031494975440 it never got one.
In each, one unproven replica stood in term after term.

## Cause

A vote needs three proven voters, or all five. The pre-vote before it was counted by the Raft library, for which any three will do. We only hid unproven peers' answers from it, and not even those while all five were needed.

- In the first two seeds the library counted the candidate's own pre-vote, and two proven ones. The other proven replicas had newer logs.
- In the third, all five were needed, and the fifth had a newer log. It was the new host of a move, which the rule "stand only with the newest log" did not look at.

So the candidate began a round and lost it. Each round put off everybody's turn, and it was first again in the next, since the others had lately failed as leaders. In the first two seeds that mark wore off after 30 s.
Its peers offered it the entries that it lacked, but a candidate takes none.

## The cure

`countPreVote` applies the rule of the vote. A candidate that cannot win now stays at its pre-vote, where it takes the entries and holds up nobody. `TestACandidateThatCannotWinBeginsNoRound` has both cases.
