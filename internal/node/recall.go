package node

import (
	"log/slog"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// recaller implements [recall.Validator] on the loop.
type recaller struct {
	*dispatch.Dispatcher
	loop *loop
	log  *slog.Logger
}

func (r recaller) Now() time.Duration { return r.loop.Now() }

func (r recaller) After(wait time.Duration, f func()) { time.AfterFunc(wait, func() { r.loop.do(f) }) }

func (r recaller) HomeOf(ref *protocol.Ref) uint16 {
	_, homes := r.Placement()
	return homes.Of(ref)
}

func (r recaller) Alarm(coordinator uint16, ref protocol.Ref) {
	r.log.Error("the ledger has gone back: a coordinator denies a payment that it confirmed, so this validator refuses all payments and questions",
		"coordinator", coordinator, "expiry", ref.Expiry,
		"remedy", "bring back the newer disks, or restore from a backup with the providers' claims; restarting this validator accepts the loss")
}
