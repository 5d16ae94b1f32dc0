package sim

import "slices"

// Paths counts what was reached: faults injected, answers given, and the
// messages that nodes logged.
type Paths map[string]int

// LongRun is the number of seeds in which every rare path must be reached.
const LongRun = 2000

// rarePaths are those that a sound simulation reaches. If one is missed, the
// code that handles it is untested, however many seeds pass.
var rarePaths = []string{}

// Missed lists the rare paths and the faults that were never reached.
func (p Paths) Missed() []string {
	wanted := slices.Clone(rarePaths)
	for _, f := range faults {
		wanted = append(wanted, f.name)
	}
	return slices.DeleteFunc(wanted, func(path string) bool { return p[path] > 0 })
}
