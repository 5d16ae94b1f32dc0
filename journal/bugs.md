# Bugs, and what found them

| what was wrong | found by | fixed by |
|---|---|---|
| A client whose every tick came late never took its payments off a silent site. | review, then a unit test | client: watch for silent sites even when every tick is late |
| An order could be reported as rejected when another of its copies had been confirmed. | review, then a unit test | wallet: never report as rejected an order of which another copy settled |
| After a shard's outage the client's backlog crowded out payments that never touched the shard. | bench, with replicas paused | client: drain a long backlog only with the cluster's spare capacity |
| With no usable connection, every question in the client opened its own. After an outage the handshakes held the cluster at about 50 payments a second, and doubt lasted up to 77 s. | chaos, seeds 3, 4 and 5 | client: share one connection among the questions to a validator |
| Every look-up and status question was a request of its own, sent to all five sites when late, so an outage at 20,000 payments a second left tens of thousands of requests open. | chaos, seed 6 | client: let questions share requests once many are waiting |
