# 96. The status is healthy beside a job that is stuck

Mended. 2027-01-05.

## How it showed

It was found by reading. A new shard with one node that never starts leaves its job at `starting` for ever, and `kestrel status` says that nothing needs attention.

## Cause

The status listed the jobs, but did not judge them. The map knew when a step began, and not when it last made progress, and a sound step may take hours.

## Fix

The map records the least that has been left of each part of a step's work, such as the bytes that a new host must fetch (`clustermap/progress.go`).
A job makes progress when it goes on to a new step, or some part gets further than it has been before. After an hour without progress the status is degraded, and names the job.

We first counted any change in what the job was waiting for, which the attack below got past.

## Tests

`TestAJobThatHasWaitedForADayIsNotHealthy`, `TestAJobThatGoesRoundInCirclesIsNotHealthy` and `TestOnlyAFetchThatKeepsBeginningAgainStandsStill`.

## Cost

A job has two more fields in the map. A fetch that begins again only once is also named, if it needs over an hour to get back to where it was.

## Attack

A second reader found, by reading, that any change in the words of what a job waits for counted as progress. So a job that goes round in circles, as when a new replica begins its fetch again and again,
was not named as standing still. That is mended above.

Another reader read that mend, for a job that could go round between steps, and for a passing low figure that a sound drain could never beat. Steps only go forward, and a new leader reports what its log says.

That reader saw both new tests fail with the rule taken out.

A third ran 500 random fetches of 40 steps each, which advanced, stood still or began again. The job was named exactly when it had gone an hour without a new least.
