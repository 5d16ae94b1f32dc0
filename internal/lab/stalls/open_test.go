//go:build stalls && !findings

package stalls

// stillFailing lists the scripts whose defects are open. Take a script off as soon as it passes.
var stillFailing = []string{}
