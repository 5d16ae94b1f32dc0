# Telling a slow leader from a busy one

Current. 2027-01-10. The baseline is 1952eb96.

## The problem

On fifteen rented machines, a third busy, the rules for leaders took load for a fault, and missed a slow machine.

| what happened | cause |
|---|---|
| A host took half of a coordinator's leader. It stayed, and 622,000 payments took over 2 s. | Followers judged the log's delay, which the windows keep short. |
| A robbed leader stepped down twice for "no majority follows". Overload brought 76 elections. | Heartbeats waited in the loop behind requests. |
| With no fault, all seven groups twice left a sound site. On 100 machines, blame made 791 of 961 hand-overs. | One coordinator's word moved every shard that a site led. |

## What changed, and what each change gained

| change | evidence |
|---|---|
| Raft's frames and finished writes have their own line in the loop. | Behind 1,000 frames of 1 ms, a heartbeat waits under 10 ms, where it waited for all earlier frames that were not payments. |
| A follower begins a write before it applies, and stops applying after 2 ms if Raft's line is not empty. | Not measured by itself. Applying takes no time in the simulator. |
| A busy leader that most peers outpace hands over. | With the two above, on 32 cores at 170,000 a second, `robbed` cost 1.0, 1.1 and 3.0 s. The baseline collapsed to 34,000 a second, with 34 elections. In the simulator it cost 0.83 to 0.85 s, from 2.6 and 11.7. |
| In an election, a follower that lags lets the others stand first. | Simulated `robbed-two-sites`, four seeds: 1.3 to 1.6 s and 4 elections, from 1.6 to 2.3 s and 6. |
| A shard makes way only for half of its coordinators. Under load, blame of one shard takes no other along. | In a story, the sound shard had one election, and now has none. |
| `Horizon.Union` makes one pass. | With 100 open batches, 1.8 to 2.2 µs, from 32 to 34. |

Before the bound on credit, the twelve faults took at most 1.32 s in 48 simulated seeds.

## What to compare

**The time that applying takes** was the first prototype's measure. A leader does more in `Apply` than a follower, so on real machines a full one always looked slow, and one lead passed between two sound sites every three or four seconds.
To time only the shared part would mend that. But that part is about a tenth of a leader's time, so by our sum only four of a robber's 25 stops a second fall in it. One second of that cannot tell a robber from three hiccups. We did not build it.

**The time without a core** sees every stop: the loop has work, and the process uses no processor. We multiply the share that is left by the speed of one fixed piece of work, which shows a slower processor.
A kernel that counts its host's time as the process's own hides that theft. Linux does so without `CONFIG_PARAVIRT_TIME_ACCOUNTING`.

Real processes at the peak then gave these speeds, in thousands a second, two to five seconds into each fault:

| | a sound replica now; its worst of late | a robbed one |
|---|---|---|
| `robbed`, `robbed-two-sites` | 141 to 194; 131 to 172 | 82 to 142 |
| all on half the cores | 97 to 165; 89 to 125 | |

The fixed work's time varied by a fifth, and with a threshold of 1.4 some robbed leaders took 2 to 4 s to go. The quickest of ten trials now counts, and the threshold is 1.3.

## Wrong guesses

- **"A replica's own load cannot change that measure."** On machines with no idle core it does, since the kernel prefers whoever sleeps more. A second reader ran a whole cluster on three cores, and had 22 elections in a minute.
  With a memory of the speed as the leader, and one try at a time, five hand-overs for speed were left. Once a replica on a full machine told no speed, there were none. Each is one run.
- **"A hand-over for speed is a failure like any other."** After two of them, a real failover waited a second longer.
- **"A coordinator need never take other shards along."** Beside two sites that lose large frames, a payment then passed ten seconds. Taking them along after one failed move was not enough either:
  over 100 seeds the median was 6.6 s and the worst 11.1, against 5.4 and 9.8. So a coordinator with few payments still takes them along at once.

## The dampers

We switched each off, with the bound on credit in place, and ran the tests that judge a whole cluster.

| damper | without it | choice |
|---|---|---|
| noise | Ten seeds of `noisy` had no election, and waits of 0.8 to 1.2 s. The five that we also ran with it took 0.7 to 1.2 s. But see below. | kept |
| scattering | Links that are all too small cost the same two elections, and the same 1.8 and 2.2 s. | kept |
| meeting | Four tests passed, but the ten seconds beside several narrow faults rest on it, and we could not sweep enough seeds. | kept |
| slack, patience, history | Not tried: their planted bugs show that a slow network loses its leaders, and that slowness is chased. | kept |

On that evidence e82c7ab3 deleted the first two, and **that was wrong.** A second reader ran real processes on three cores, in four pairs. The longest waits were 1.3 to 1.9 s with the allowance for noise.
Without it they were 3.6, 6.9 and 9.8 s, and one run left 69,000 payments unanswered. The noise also sizes the coordinator's windows, which is the likely cause. The simulator does not show it.
Fifteen machines meanwhile showed that a backlog still causes chains of evictions, which is what scattering is for. We reverted both.

So the dampers have not become one back-off, and the lengths of time in these packages are no fewer.

## What is left

507faec1 ran `payday` at 170,000 a second on 32 quiet threads, with `--site-mbit 1224 --duration 12s --fault-for 7s`.

| fault | longest wait in three runs, s | aim | why it missed |
|---|---|---|---|
| `robbed` | 0.92, 1.03, **3.5** | 1.2 | Eleven leaders of twelve handed over within 0.46 to 0.79 s. One shard's took 6 s, which is not traced. |
| `robbed-two-sites` | **2.5, 2.6, 2.7** | 2 | The robbed site won none of six shards' elections, but five of six coordinators', and handed those over 0.7 s later. |

A coordinator's follower is only about a tenth busy, so it probably misses the threshold below which speed is ignored. That threshold should not apply in an election. We have not tried that.

Fifteen very noisy machines ran 7cbeaa50, which lacks the later tuning. The step from idle had no election, and `robbed` moved only that machine's groups, in 1.0 s. But `robbed-two-sites` still collapsed:

- The robbed machine won a coordinator's election, and stepped down for "no majority follows" 1.3 s later. So the loop's queue was not the only cause of that.
- Under the backlog, five evictions and blame moved the leaders between sound sites. Heartbeats share a full link with all else, so **load can still end a term.**
- Leaders returned to the preferred site amid the backlog.
