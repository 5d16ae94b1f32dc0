# Bugs, and what found them

| what was wrong | found by | fixed by |
|---|---|---|
| A client whose every tick came late never took its payments off a silent site. | review, then a unit test | client: watch for silent sites even when every tick is late |
| An order could be reported as rejected when another of its copies had been confirmed. | review, then a unit test | wallet: never report as rejected an order of which another copy settled |
| After a shard's outage the client's backlog crowded out payments that never touched the shard. | bench, with replicas paused | client: drain a long backlog only with the cluster's spare capacity |
