package coordinator

// trial names a rule to run in place of the usual one, so that the two can be
// measured side by side. It is set when linking:
//
//	go build -ldflags "-X kestrel.example/kestrel/internal/coordinator.trial=two-rounds" ./cmd/kestrel-lab
var trial string

// twoRounds treats a confirmation as a choice like any other: neither the
// provider nor a shard hears of it until its Decide is in the log.
func twoRounds() bool { return trial == "two-rounds" }
