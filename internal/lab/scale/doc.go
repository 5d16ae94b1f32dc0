// Package scale holds benchmarks that run clusters of up to a thousand replicas
// in a simulated world, and count what they send each other:
//
//	go test ./internal/lab/scale -bench . -benchtime 1x
//
// Frames and bytes are exact. CPU is that of the nodes' logic and the simulator
// together, and leaves out signatures, TLS, system calls and wake-ups.
//
// Its tests attack such clusters with payments that want the same coins.
package scale
