# 1304. A simulated move never ends after two clones and a reboot

Fixed. 2027-01-09. The fault was the simulator's, and the product is unchanged.

## How it showed

One of the first 200 fresh seeds at level 2 failed at 115776e1: `kestrel-lab sim --level 2 --seed 83198001145354`, whose job did not end within a minute. No answer was wrong.
By 30602aa6 other changes had given the seed another run, which passes without the fix.

## Cause

The map's replica at a had moved. It was cloned from an image of its new host's empty disk, so the clone joined under a new identity, and was given the site's vote. A clone at c was proven, which barred its original.
Both clones were switched off for good as a, b, c and d rebooted, b with its anchor in memory. That left d and e proven, and one voter gone.
The group must then wait for the operator's word (promise F3): b and the two clones could have committed an entry that d and e lack, and b cannot show that its disk has not gone back.

The simulated operator gives the word only while a voter may be away. It knew that a voter is lost when such a clone replaces its original, but not when the clone is the one that is switched off.

## Fix

`vouchWhereDue` also gives the word while a clone that is off for good has the vote under an identity of its own, and fewer than three sites are proven.
The simulator learns the voters from the line "members changed". The word must still be true. No fault, limit or random draw has changed.

Setting the group's `lostVoter` whenever the two identities differ would have been shorter, but less strict. It would give the word for a clone that never voted, and for the rest of the run.

## Test

With this fix alone on 115776e1, the seed passes after one word.
`TestTheWordIsDueOnlyIfACloneTookAVoteThatTheGroupNeeds` plays the loss of such a clone. With two proven sites the group waits for 30 s, and goes on after the word: this fails without the fix.
With three proven sites, or a clone that had no vote, it must become whole with no word. `TestTheSeedInWhichACloneTookAVoteAway` keeps the seed.
