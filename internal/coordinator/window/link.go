package window

import ("time";"fmt";"os")
var xAim, xLead, xMem, xIdle, xQ = 0.5,0,1000,1,20
func init() { fmt.Sscanf(os.Getenv("X"), "%f,%d,%d,%d,%d", &xAim,&xLead,&xMem,&xIdle,&xQ) }
type link struct {
	leastTrip, fullUntil time.Duration
}

func (l *link) watch(now, elapsed time.Duration, c Conditions) {
	if c.FollowerTrip == 0 {
		return
	}
	if l.leastTrip += elapsed/1000; l.leastTrip == elapsed/1000 || c.FollowerTrip < l.leastTrip {
		l.leastTrip = c.FollowerTrip
	}
	if c.FollowerTrip > max(l.leastTrip+time.Duration(xQ)*time.Millisecond, c.IdleTrip*time.Duration(xIdle)) {
		l.fullUntil = now + time.Duration(xMem)*time.Millisecond
	}
}
