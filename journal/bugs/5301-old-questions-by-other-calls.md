# 5301. Only `Outcomes` counts a provider's old questions

Open. 2027-01-10. Found by [a second reading](../front-second-reading.md).

## How it showed

One provider had 65,000 questions open about expired payments, against a bound of 32,768. It sent their refs in calls of `SubmitMany`.

## Cause

[The bound](../old-questions.md) is taken in `outcomesOf`. The refs of `SubmitMany` and of a stream go to the same readers by another way. So, by reading, a flood of those can still fill the coordinator's queue, which then refuses single items of everyone's calls. No answer is wrong.

## What would mend it

Take the bound where all three ways meet, before the queue admits the request.

## Tests

`TestOldQuestionsAreBoundedWhateverCallBringsThem`, which fails.
