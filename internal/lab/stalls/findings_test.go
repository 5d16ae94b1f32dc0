//go:build findings

package stalls

// With the tag "findings", every script runs.
var stillFailing []string
