package dispatch

import (
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/checker"
)

// Checkers returns the validator's way to the checkers, which the dispatcher hosts.
func (d *Dispatcher) Checkers() *checker.Client { return d.checkers }

// Placement returns where the validator believes that coins and payments belong. Any goroutine may call it.
func (d *Dispatcher) Placement() (protocol.Owners, protocol.Homes) {
	known := d.known.Load()
	return known.owners, known.homes
}
