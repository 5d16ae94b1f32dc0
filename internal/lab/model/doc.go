// Package model is an exhaustive model of the restart rule of package rejoin. It has only tests.
//
// A search visits every state of five sites within some bounds. In each it checks that no term has two leaders, and that no
// leader lacks an entry committed in an earlier term. It follows that no two replicas apply different entries.
// The rule must be safe in every search, and taking any one clause out of it must do harm.
//
//   - Messages never expire. Any request that was ever made can arrive at any time, again, or never, and every vote or
//     acknowledgement that was ever sent stays countable. That covers delay, loss, partitions, pauses and kills, without bound.
//   - Candidates and leaders are not tied to a site, and never die. That allows more than the real system can do.
//   - A revert or a clone starts from the first state. Old messages can then bring it to any later snapshot.
//   - The bounds are on faults, on elections after the first leader's, and on entries beyond each leader's first.
//
// The model leaves out checkpoints, liveness and changes of members, so an empty disk never becomes a voter.
// It remembers a state by a 64-bit hash: a search of 100 million states skips one about once in 4,000 runs.
//
// It shares no code with the product, so a change to the rule must be made here too. The larger searches are not part of CI:
//
//	go test -tags long -timeout 0 -v ./internal/lab/model -large
package model
