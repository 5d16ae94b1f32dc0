package intake

import (
	"hash/crc32"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A provider that spreads a flood over all validators may be the busiest at none. So while
// credit is short, what a provider has been served elsewhere counts against it here too; see [protocol.Use].

// NewAccountOf returns a new account for the provider of that name.
func NewAccountOf(name string) *Account {
	a := NewAccount()
	a.provider = crc32.ChecksumIEEE([]byte(name))
	return a
}

// compareWithCluster is called when a batch closes.
func (q *Queue) compareWithCluster(now time.Time) {
	accounts := q.served
	for _, f := range q.flows {
		accounts = append(accounts, f.account)
	}
	defer func() { clear(accounts); q.served = accounts[:0] }()
	if !q.hasCredit() {
		q.shortAt = now
	}
	if q.Compare == nil || now.Sub(q.shortAt) > lateWait || now.Sub(q.comparedAt) < usageHalfLife/2 {
		return
	}
	q.comparedAt = now
	var own []protocol.Use
	for _, a := range accounts {
		if !a.comparedAt.Equal(now) {
			a.comparedAt, own = now, append(own, protocol.Use{Provider: a.provider, Amount: int64(a.record.usage)})
		}
	}
	sums := q.Compare(protocol.Busiest(own))
	for _, a := range accounts {
		if at := slices.IndexFunc(sums, func(u protocol.Use) bool { return u.Provider == a.provider }); at >= 0 {
			a.record.elsewhere = max(float64(sums[at].Amount)-a.record.usage, 0)
		}
	}
}
