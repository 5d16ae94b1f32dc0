// Package datagram carries blocks of bytes over UDP with parity, so that a lost packet seldom costs any time.
//
// It serves a path only while that is clear, and leaves every other case to TCP. The invariants:
//
//   - Every packet and report is authenticated before it changes any state, and counts once.
//   - A block that a [Sender] has taken either reaches the [Receiver] whole, or is returned to be sent another way. It may do both, or arrive twice.
//   - A Sender takes no block unless reports show that the path carries datagrams, with no lasting queue and few losses.
//     What it has in flight is bounded by a window, which grows only while that holds.
//
// A block is cut into at most [dataPackets] packets, to which Reed-Solomon coding adds a few, more as more are lost. Any of them can stand in for
// any other. A packet that has been overtaken counts as lost, so a receiver works on one block at a time.
// It reports when it is asked to, and when it has to give a block up. It has no timer.
//
// Neither end reads a clock or touches a socket, and each is for one goroutine at a time. journal/lost-packets.md has the measurements.
package datagram
