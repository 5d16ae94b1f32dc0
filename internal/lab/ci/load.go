package main

import (
	"time"

	"kestrel.example/kestrel/internal/lab/cputime"
)

// loadWindow is the time over which the load is measured, and so how long a new job takes to show in it.
const loadWindow = 6 * time.Second

// A load is how the machine fares, whatever its jobs usually cost.
type load struct {
	taken  float64 // the share of all cores that is neither idle nor given to work that yields
	stolen float64 // the share of the wanted time that a virtual machine's host kept back
}

func loadOf(spent cputime.Totals) load {
	wanted := spent.Busy + spent.Stolen
	if wanted == 0 {
		return load{}
	}
	return load{taken: float64(wanted-spent.Nice) / float64(wanted+spent.Idle), stolen: float64(spent.Stolen) / float64(wanted)}
}

// A gauge measures the recent load. It must be read every second or so.
type gauge struct{ readings []reading }

type reading struct {
	at time.Time
	cputime.Totals
}

func (g *gauge) read() load {
	now := reading{time.Now(), cputime.Read()}
	for g.readings = append(g.readings, now); len(g.readings) > 1 && now.at.Sub(g.readings[1].at) >= loadWindow; {
		g.readings = g.readings[1:]
	}
	return loadOf(now.Since(g.readings[0].Totals))
}
