// Package released tests that today's program opens, whole, what each released one stored, and serves its clients.
//
// Each archive in testdata holds a cluster and wallets that a release wrote. They were killed under load, with batches in doubt and sealed outcomes.
//
//   - bccdaaf2.tar.gz also has a volume, and a move under way.
//   - 1bac1a95.tar.xz is at level 1. It also has a move under way, durable anchors, orders, lists, reservations, cancelled payments,
//     a client's journal, a backup, claims, and the records of two retired sites.
//   - 1bac1a95-upgraded.tar.xz was founded by bccdaaf2, and is upgraded but not finalised. It also has a journal, a backup and claims.
//   - 1952eb96.tar.xz is at level 2, and has all that 1bac1a95.tar.xz has.
//   - 1952eb96-upgraded.tar.xz was founded by 1bac1a95, and is upgraded but not finalised. Both releases wrote its backup and its wallets.
//   - 1952eb96-finalised.tar.xz was founded by bccdaaf2, and then taken to level 2. Its volume has outcomes of both levels.
//
// Never write those archives again: a later release adds its own. They were made by testdata/write, built inside each release's tree.
// Their keys are good for nothing else, and their certificates expire in January 2037.
package released
