// Package frames measures how long the transport takes to deliver frames over real packets, some of which are lost.
//
// It has only a benchmark, which needs root:
//
//	go test -tags privileged -run '^$' -bench . -benchtime 20s ./internal/lab/frames
package frames
