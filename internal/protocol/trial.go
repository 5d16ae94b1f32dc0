package protocol

import (
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// A Trial makes an empty request as large as one that has had no answer. The leader does no work for it, and echoes it at
// once in a [Leading], which is thereby as large. So a trial tells a request that is lost from one that has to wait.
// The zero value is no trial.
type Trial struct {
	Bytes  int // of padding, and at most [MaxTrialBytes]
	Serial uint64
}

// MaxTrialBytes returns the size of the largest trial that may be sent at a level. From [release.Guards] on, no validator's request is larger.
func MaxTrialBytes(level release.Level) int {
	if level < release.Guards {
		return JumboBytes
	}
	return len(padding)
}

// padding is only ever read.
var padding [1 << 20]byte

// Code writes or reads the trial, and its padding.
func (t *Trial) Code(c *wire.Codec) {
	if wire.UpTo(c, &t.Bytes, len(padding)); t.Bytes > 0 {
		wire.Number(c, &t.Serial)
		c.Sized(new(padding[:t.Bytes]), t.Bytes)
	}
}

// As returns the trial as a request of one of the kinds that a validator sends: a [Submit], an [Ask] or a [Lookup].
func (t Trial) As(kind Kind) Message {
	switch kind {
	case KindSubmit:
		return &Submit{Trial: t}
	case KindAsk:
		return &Ask{Trial: t}
	}
	return &Lookup{Trial: t}
}

// TrialOf returns the trial that a request is, if it is one.
func TrialOf(request Message) (t Trial, is bool) {
	switch m := request.(type) {
	case *Submit:
		t = m.Trial
	case *Ask:
		t = m.Trial
	case *Lookup:
		t = m.Trial
	}
	return t, t.Bytes > 0
}
