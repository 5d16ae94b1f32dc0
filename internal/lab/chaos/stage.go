package chaos

import (
	"context"
	"runtime"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
)

// A stage bounds the scenes that compute at once. A scene is on it except while it waits.
//
// When an outage ends, a hundred thousand scenes are answered together. Let loose,
// they would queue on every mutex and processor ahead of the clients and of the
// network between the sites, which run in this process too. The stall would be the
// test's own, and look like the cluster's.
type stage chan struct{}

// scenesPerProcessor keeps the processors busy while places change hands.
const scenesPerProcessor = 8

func newStage() stage { return make(stage, scenesPerProcessor*runtime.GOMAXPROCS(0)) }

// play runs a part on the stage.
func (s stage) play(part func()) {
	s <- struct{}{}
	part()
	<-s
}

// start plays a part in a new goroutine of the group.
func (s stage) start(group *sync.WaitGroup, part func()) { group.Go(func() { s.play(part) }) }

// admit waits for a place before it starts a part, so that scenes that are under
// way go ahead of new ones. The caller is not on the stage.
func (s stage) admit(group *sync.WaitGroup, part func()) {
	s <- struct{}{}
	group.Go(func() {
		part()
		<-s
	})
}

// off gives up the caller's place for as long as wait takes.
func (s stage) off(wait func()) {
	<-s
	wait()
	s <- struct{}{}
}

// sleep reports whether ctx is still alive afterwards.
func (s stage) sleep(ctx context.Context, d time.Duration) (alive bool) {
	s.off(func() { alive = sleep.For(ctx, d) })
	return alive
}
