// Package story holds scripted scenarios for the coordinator and the shard: one
// for each of the protocol's known traps (journal/traps.md), and one for each way
// in which a batch can be left in doubt. It has nothing but tests.
//
// A group's log is a slice here, so that a story says exactly which entries
// commit and which messages arrive. The stories about Raft and restarts are in
// package replica.
package story
