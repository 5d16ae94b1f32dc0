# Windows in front of the logs

2027-01-05, at 281aced and after. Current.

**Problem.** A burst made every leader late, late leaders were evicted, and each eviction made a backlog for the next. After one outage
888,000 payments took over two seconds. Each excuse that we had added to the rule for lateness had a burst that got past it. In the simulator,
11 of 12 bursts failed, with 3 to 10 evictions each.

## What is still missed

To be filled in from the last runs.
