package node

import "time"

func (c core) RoundTrip(group uint16) time.Duration {
	return ask(c.loop, func() time.Duration { return c.dispatcher.RoundTrip(group) })
}
