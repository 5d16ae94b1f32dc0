# Steering away from a backlog

2027-01-10, from ba8cb13d. Current. It amends [steering](earlier-leader-rules.md#steering), and changes no format or message.

## The problem

On a hundred machines, the step from idle to a million a second [cost 6.4 s](climbing.md), though the cluster settled about that rate from its second second. We split the run's records by generator and by site.

| | a | b | c | d | e |
|---|---|---|---|---|---|
| the step's longest wait at each generator, s | 3.4 to 4.0 | 1.4 to 1.5, and **6.4** | 3.9 to 4.9 | 1.7 to 2.1 | 1.4 to 1.5, and 2.4 |
| "try again" in its first six seconds | 69,000 | 0 | 154,000 | 0 | 300 |

The 6.4 s and the 2.4 s were the two generators that ran over a second late. **So the cluster's own worst was 4.9 s, and only two sites had a backlog.**

Later, in seven episodes of 1 to 12 s, half of one site's payments took over 500 ms while the other sites had few so slow. Each time the share levelled off at just 50%, at every generator of that site.
We suspected the site's checkers, detours through its slow followers, and the tunnels between the machines. It was steering: a site's payments all went to its own two coordinators.
So a leader whose host took half its machine had the whole backlog. Once its credit was gone, the site's validators stopped its sound neighbour's payments too. Eight other coordinators had room.

The waits of 3 s at second 155 are another matter. All sites had them, while one shard lacked a leader.

## The options

| option | verdict |
|---|---|
| Replace a slow leader sooner | Still wanted. But each change of leader is a slow second itself, and the next machine may be as slow. |
| More coordinators | With twenty, and quieter hosts, the step cost 1.8 s. That lowers each one's load, and still ties a site to its own. |
| Stop steering while payments are late | Not built. Every site would then send to the slow coordinator, and so stay late and unsteered. |
| Validators tell clients which coordinators queue | Not built. It needs a new field, and a validator hears only from those that it is using. |
| **The client compares its waits by the site that each id names** | Chosen: `sender/steering.go`. |

For each new payment, `Info.Steer` draws one of the five sites. It steers there, by a chance that grows from 0 to 1 as that site's wait falls from 200 to 700 ms below the home site's.
A site's wait is twice the mean age of its unfinished payments, so a coordinator that answers nothing is noticed too. A site with none counts as having the usual wait.

## What it gains

| longest wait, s | always home | steered away |
|---|---|---|
| A model of ten queues: for 12 s one has 0.8 of what it needs | 2.75 | 0.95 |
| one has half | 6.3 | 1.7 |
| two have half, at different sites | 6.3 | 1.8 |
| all stop for a second | 1.3 | 1.3 |
| all have half | 6.3 | **6.6** |
| Real processes on four cores, at 10,000 a second: for 10 s one of five coordinators is patched to start only 1,200 a second | 3.15 | 0.86 |
| it is patched to sleep 550 µs for each payment, which also ends its terms | 6.9 | 4.0 |
| Real processes on a quiet machine of 32 cores, at 100,000 a second with five spread coordinators: `two-sites` | 1.29, 1.39, 1.28 | 1.12, 1.17, 1.12 |

The patched cases are one run each. In the last row the p50, the p99 and the servers' CPU did not differ. We expected no gain there, and have not traced it.

## A second question

With twenty coordinators, `two-sites` cost 2.06 s. Only a few payments of the lost sites took over 1.7 s, and all were in flight at the loss. We infer that their clients had asked for the second site's word again, at another validator.
The leader held only one validator's question for each payment. Another went through the log, could hear "undecided", and was then repeated after the outcome, at the cost of about 0.3 s.
Once a copy of the payment has come, any further validator now waits for its outcome too (`coordinator/patient.go`). **Its gain has not been measured.** The simulator's `robbed-two-sites`, which never showed that tail, took 1.61, 1.35 and 1.33 s.

## What is left

- **It has not run on separate machines,** nor usefully with more than five coordinators. Ten coordinators and ten validators were too many for four cores: that cluster collapsed, with and without the change.
- A slow shard delays every site alike, and the client cannot know that until it has tried the others. In the model, half of the payments left home in the second after a stall. Each then takes about 50 ms longer, and validators send more frames.
- It helps only payments that are steered shortly before they are sent, by the client that sends them.
- A validator's entrance still shuts for all its coordinators while one has no credit. Steering away makes that rarer.
- The leader's loop is no lighter. With twenty coordinators it is about a quarter full, and its profile is flat. The largest piece that could go is 5%, which checks each open batch for flipped bits at every tick.
