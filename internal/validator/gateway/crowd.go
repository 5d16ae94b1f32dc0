package gateway

import (
	"math"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/validator/intake"
)

// A write costs as much as a payment does, however few answers it has. So beyond its heartbeats, a validator makes one for each
// answersPerResponse, and responsesPerCore in a second besides. The streams that are in use share those equally. See journal/many-providers.md.
const (
	answersPerResponse = 8
	responsesPerCore   = 2000 // which take about a twentieth of its time
	// crowdPeriod is the time over which streams, and their answers, are counted.
	crowdPeriod = timing.Repeat
)

// A crowd counts the streams that are in use.
type crowd struct {
	mu          sync.Mutex
	period      int64
	now, before int // that have responded in that period, and in the last
}

// join counts a stream, unless it has been counted in this period, and returns their number.
func (c *crowd) join(counted *int64, now time.Time) (streams int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if period := now.UnixNano() / int64(crowdPeriod); period == c.period+1 {
		c.period, c.now, c.before = period, 0, c.now
	} else if period != c.period && period != c.period-1 {
		c.period, c.now, c.before = period, 0, 0
	}
	if *counted != c.period {
		*counted, c.now = c.period, c.now+1
	}
	return max(c.now, c.before)
}

// A responsePace spaces one stream's responses.
type responsePace struct {
	crowd   *crowd
	counted int64   // the period in which the crowd last counted it
	answers float64 // forgotten over crowdPeriod
	at      time.Time
}

// next takes a response that has just been sent, and returns how long further answers should gather.
func (p *responsePace) next(answers int, now time.Time) time.Duration {
	p.answers, p.at = p.answers*math.Exp(-now.Sub(p.at).Seconds()/crowdPeriod.Seconds())+float64(answers), now
	share := time.Duration(p.crowd.join(&p.counted, now)) * time.Second / time.Duration(responsesPerCore*intake.Cores)
	earned := time.Duration(float64(crowdPeriod) * answersPerResponse / max(p.answers, 1))
	return max(min(share, earned), intake.ResponseGap)
}
