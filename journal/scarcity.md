# Faults that leave the cluster with less than it needs

Current. 2027-01-10. The baseline is 89255e59, which has the product of 1952eb96.

## The problem

1952eb96 kept two seconds through the twelve faults, on one machine and in the simulator. On fifteen rented machines, a third busy, it did not:

| trouble | what happened |
|---|---|
| Two sites were lost, while the host of the next leading machine took half its time. | 20.9 s, and 1.2 million payments over 2 s |
| No fault, but the host took half of a coordinator's leader. | 7.8 s, and 622,000 over 2 s |
| More came due than the links carry. | under 1,000 settled a second for 20 s, and 76 elections |

None of the named faults was like those. `stutter` takes nine tenths of a leader, which is soon deposed. One that has half its time stays, and is worse.

## The faults

`robbed`, `robbed-two-sites`, `robbed-some`, `overload`, `half-cores` and `flood` are described in package `fault`, with their bounds.

- **A patient generator holds payments back.** A minute of `overload` at the peak leaves 17 million waiting, which no generator has the memory for.
  Beyond `--max-in-flight` it used to count them as unanswered. Now it makes them when there is room, and their wait runs from when they were due.
- **The flood is a second run of the generator,** with its own credential and ledger. The measured load then has five providers.
  With one, that provider would have more than half of what the links carry, and a fair cluster would refuse it.
- **`half-cores` confines the generator and the link shaper too.** At first it confined only the nodes, to 16 threads of 32. They need 11, so nothing happened.
- **`--ballast`** adds coins that nobody owns. A host makes only its own shards' share, where it must hash every owned coin to learn its shard.

A wrong guess: the first flood gave its providers a new provider's default limit, and so measured that limit. At the peak it could not even claim its coins.

## The baseline on one machine

`payday` at 170,000 a second with `--site-mbit 1224 --duration 12s --fault-for 15s --patience 12s --coins 15000000`, on 32 quiet EPYC threads without IFMA. One run each.

| fault | longest wait | settled a second in it | elections | verified and stamped, times |
|---|---|---|---|---|
| `robbed` | **1.8 million given up** after 12 s | 34,000 | 34 | 1.19 |
| `robbed-two-sites` | **5.1 s,** and 2.9 million over 2 s | 140,000 | 4 | 1.01 |
| `robbed-some` | 0.67 s: neither of its two draws seems to have hit a leader | 169,000 | 0 | 1.00 |
| `overload` | **The backlog was not gone** 50 s after the end, when we stopped the run. The rate fell to 50,000. | about 165,000, of some 215,000 | not counted | not counted |
| `half-cores`, of the nodes alone | 0.51 s | 170,000 | 0 | 1.00 |

## The simulator

It had passed where machines failed. Its recovery runs limit either links or replicas' processors, and give the other twice the room. Checkers took no time,
and clients took one site's word. A scarcity run (`sim/scarcity.go`) limits them all at once:

| what | is full at, in real payments a second | from |
|---|---|---|
| a site's link | 215,000 | 1,224 Mbit/s, at the 720 bytes a payment that the leading site sent above |
| the busiest replica of each role | 140,000 with half its time | a coordinator's leader took 0.7 of a core at the peak, not all of it in its loop |
| a validator; a checker | 120,000; 70,000 | A validator keeps to one checker, and with two sites lost each pair must do 57,000. So the checker is one core without IFMA, and is the harshest of these figures. |

The first two are measured by a rehearsal, so they stay true when the protocol's bytes change. So the simulator cannot show a gain in bytes or in CPU.
Clients ask a second site, by the real `sender`, and send it a copy if that settles nothing. They keep each payment until it expires.

- **A pause did not slow the work in hand.** One entry takes a leader 10 to 20 ms here, so much of a 20 ms stop cost nothing. `Host.Rob` adds the stop to it.
- **Clients time validators as often as at the real peak,** which is a tenth of the shrunken load. That read as 1.13 stamps a payment in calm. Those payments are left out of the count.
- **A wrong guess:** one seed's leaders returned to their preferred site in mid-run, so 0e5f496e made the load wait until they had gathered. It changed nothing, and is reverted.
  They had been gathered. The step from idle had moved them, which is [bug 3301](bugs/3301-the-step-from-idle-moves-sound-leaders.md).
- **The ordinary seeds do not draw these faults.** A new draw would change every seed, and with it those that catch the planted bugs. They already have `stutter` at every severity, and bursts.

On the product of 1952eb96 every seed that we ran missed a bound (`kestrel-lab sim --fault scarcity --seeds 12 --seed 6`):

| fault | longest wait, s | share settled in it; after it | elections |
|---|---|---|---|
| `robbed` | 2.6, 11.7 | | 4, 0 |
| `robbed-two-sites` | 3.4, 4.2 | | 4, 4 |
| `robbed-some`, for 60 s | 2.6, 2.1 | | 8, 4 |
| `overload`, for 60 s | | 1.14; 0.89 | 8 |
| `half-cores` | | 0.69, 0.87; 0.79, 0.88 | 19, 4 |
| `flood` | 7.0, and 10,000 refusals | | 2 |

A share can pass 1, as when evictions have scattered the leaders over several sites' links.
The simulator is still kinder than machines: it misses the same bounds, but never settles nothing for seconds.

## With the new control

In the simulator at 03eb597f, `robbed`, `robbed-some`, `overload` and `half-cores` keep their bounds in their tests' seeds. `robbed-two-sites` took 1.22 to 1.58 s in 16 seeds.
`flood` still fails, at 2.1 s: the four other providers each need about an equal share of what the links carry, and the flooder is given one too.

On real processes, 514d4878 ran `payday` at 170,000 a second with `--site-mbit 1224 --duration 12s --patience 25s`, on 32 threads without IFMA. One run each, and no answer was wrong in those that ended.
**The host was noisy,** where the baseline's was quiet, so the two do not compare. Later changes to the control were not measured here.

| trouble | longest wait | its bound | elections | cores that the host took, on average and at worst |
|---|---|---|---|---|
| `--change restart` | **12.0 s,** and 4.8 s before the change began | 1.2 s | 11 | 3.5, 8.7 |
| `busy-host`, for 10 s | **1.28 s** | 1.2 s | 0 | 3.6, 5.5 |
| `robbed-some`, for 30 s | **1.48 s** | 1.2 s | 2 | 1.1, 4.0 |
| `rotate-authority` beside `two-sites` | **The run had not ended** after 85 s, when we stopped it. | 2 s | not counted | not counted |
| `half-cores`, for 20 s | 2.2 s; 161,000 settled a second, and then 201,000 | 90%, and no election | 0 | 0.2, 4.3 |
| `flood`, for 12 s | **6.0 s,** and 23,000 refusals | 1 s, and none | 8 | 1.0, 4.8 |

In the last, all four leaders were evicted as slow 19 s after the flood, while its backlog cleared.
On one machine, `flood` and `overload` also take cores from the cluster: the generator and the link shaper need 5.6 at the usual load, and then make four or three times as many payments.
