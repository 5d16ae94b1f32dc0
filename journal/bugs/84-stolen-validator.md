# 84. A stolen validator takes every coin, and hides made money from every audit

Mended, as far as was planned. 2027-01-05.

## How it showed

With a validator's credential and coin key, the third outside trials took 50 of 50 coins that the validator had never seen. They also made 10^15, after which all 24 scheduled audits balanced.
Both happened again when we ran them before the fix. Validators also ran as the same user as the replicas on their hosts.

## Cause

An audit showed whole hashes, and a hash is all that a swap needs. The site that an audit left out followed from its number, and any validator can use numbers up.

## Fix

- A shard folds each hash before it shows it, which loses 64 bits. The value's pad is now taken from the folded form, so an audit still reads every value, and one flipped bit still spoils it.
- An audit leaves out the site whose turn comes next by the clock, and a stretch that fails never moves to that site's validators.
  We first let each site leave out the next one, which needs no clock. But sites that shared an audit then no longer shared its reading, and `TestSharedAuditIsReadOnceAndEvenlyAtFourSites` failed.
  `KestrelSiteAuditOverdue` fires if one site's audits are stalled.
- A validator's unit has a user of its own. The units have still not been run under systemd.

A stolen validator could still make money, which an audit then showed, and take the coins that it had seen. [Stamps](../stamps.md) have since ended that.

## Tests

`TestAStolenValidatorCannotTakeCoinsThatItHasNotSeen`, `TestAStolenValidatorCannotHideMoneyFromEveryAudit` and `TestAValidatorRunsAsAnotherUserThanTheReplicasOnItsHost` failed before the fix.
`TestAStolenValidatorCanNeitherTakeACoinNorMakeMoney` tries the theft that was left.

## Cost

**Every coin's hash changes.** `layout_version` is now 4, so the program refuses the cluster file of an older cluster before it opens any data, and nothing converts one.

## Attack

A second reader's thief filled the coordinator's queue for the length of the one turn that left it out. That audit then began in the next turn, believed the thief, and balanced, so no alert fired.
The site is now chosen when an audit is asked for (`TestAStolenValidatorCannotDelayItsWayIntoTheAuditThatLeavesItOut`). The alert counts only audits that left out the next site,
so an auditor's own audits cannot hide a stall either.

Another reader ran one host's validator and replicas as two users, with the owners and modes that the operating guide gives. The cluster was healthy, and the validator's user could read only its own directory and the two public files.
A cluster that `f4573d5` had made was refused by the demo and by each role, and not a byte of it changed.
