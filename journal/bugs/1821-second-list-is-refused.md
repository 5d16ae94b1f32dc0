# 1821. A program's second list to the same payees is refused

Open. 2027-01-09. `TestKilledServiceEndsWithExactBooks` met it once.

The rule of [1004](1004-edited-list-under-a-new-key.md) refuses a list under a new key if an unfinished one has most of its addresses, and has paid one of its lines. 1bac1a95 said that a new key pays every line.

That test's lists were then given references. **A second reader did not accept this,** since the test was not wrong. The change stands for now: dropping the rule lets a corrected list pay twice. Such a list could wait for one that is still running, and the old workload should then return.
