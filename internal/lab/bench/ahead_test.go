package bench

import (
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/lab/bench/load"
)

func TestALoadThatCannotBeMadeAheadIsRefused(t *testing.T) {
	for want, set := range map[string]func(*Local, *Options){
		"--fault":      func(l *Local, _ *Options) { l.Fault = RandomFaults },
		"--change":     func(l *Local, _ *Options) { l.Change = Changes[0] },
		"--lose-sites": func(l *Local, _ *Options) { l.LoseSites = 1 },
		"payday":       func(_ *Local, o *Options) { o.Phases[1].Workload = "payday" },
		"conflict":     func(_ *Local, o *Options) { o.Phases[0].Workload = "conflict" },
		"--dependent":  func(_ *Local, o *Options) { o.Dependent = 0.1 },
		"--extra":      func(_ *Local, o *Options) { o.Extra, o.ExtraRate = "status", 1 },
		"--patient":    func(_ *Local, o *Options) { o.Patience = load.UntilExpiry },
	} {
		l, o := Local{}, optionsOf("retail", "pairs")
		o.Ahead = true
		set(&l, &o)
		err := o.Check()
		if err == nil {
			_, err = l.Run(t.Context(), o)
		}
		if err == nil || !strings.HasPrefix(err.Error(), "--ahead") || !strings.Contains(err.Error(), want) {
			t.Errorf("with %s: got %v", want, err)
		}
	}
}
