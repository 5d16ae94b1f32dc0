// Package released tests that today's program opens, whole, what the released one stored, and serves its clients.
//
// testdata/bccdaaf2.tar.gz holds a cluster and wallets that the release wrote. They were killed under load, with
// batches in doubt, sealed outcomes, a volume and a move under way. Never write that archive again: a later release adds its own.
// It was made by testdata/write, built inside the release's tree. Its keys are good for nothing else, and its
// certificates expire in January 2037.
package released
