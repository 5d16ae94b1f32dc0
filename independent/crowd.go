package main

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"slices"
	"sync"
	"time"
)

// A turn costs about 100 µs, so beyond turnsPerSecond the further payments are ordinary ones, which go in crowds.
// They are recorded and judged like any others.
const (
	turnsPerSecond = 10_000
	largestCrowd   = 256
)

// stride is how many payments fall due for each turn.
func (o options) stride() int { return max(o.rate/turnsPerSecond, 1) }

// payInACrowd makes an ordinary payment for each moment at which one fell due.
func (t turn) payInACrowd(dues []Moment, skip func()) {
	payments := make([]*payment, 0, len(dues))
	for _, due := range dues {
		coins := t.take(t.rng, 1+t.rng.IntN(2))
		if coins == nil {
			skip()
			continue
		}
		d := t.transfer(t.rng, coins, 1+t.rng.IntN(2))
		d.signer = signCheaply
		payments = append(payments, t.prepare(ordinary, due, d))
	}
	if t.settleTogether(payments, firstPause, 0); len(payments) > 0 {
		t.keep(payments[0])
	}
}

// settleTogether is like settle and conclude, for payments that share a stream, a timer and a goroutine.
func (t turn) settleTogether(payments []*payment, pause time.Duration, avoided siteSet) {
	var retries sync.WaitGroup
	defer retries.Wait()
	var refused []*payment
	retry := func() {
		if again, avoided := refused, avoided; len(again) > 0 {
			refused = nil
			retries.Go(func() {
				if sleep(t.ctx, jitter(pause)) {
					t.settleTogether(again, min(2*pause, longestPause), avoided)
				}
			})
		}
	}
	defer retry()
	s, asked, replies := t.nextAvoiding(avoided), now(), make(chan reply, len(payments))
	open := make(map[*payment]bool, len(payments))
	for _, p := range payments {
		if open[p] = true; !s.offer(sending{p, asked, replies}) {
			replies <- reply{payment: p}
		}
	}
	t.askSecondSite(s, payments...)
	for looks := time.Tick(lookEvery); len(open) > 0; {
		select {
		case r := <-replies:
			if delete(open, r.payment); endsRetries(r.reason) {
				t.conclude(r.payment, r.reason)
			} else {
				refused, avoided = append(refused, r.payment), avoided|s.avoidedAfter(r.reason)
			}
		case <-looks:
			if s.hopeless(asked) {
				for p := range open {
					refused = append(refused, p)
				}
				return
			}
			retry()
		}
	}
}

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// nonces are scalars with their points, which is just what a key is.
var nonces = sync.OnceValue(func() (keys []ed25519.PrivateKey) {
	for range 1 << 12 {
		_, key, _ := ed25519.GenerateKey(nil)
		keys = append(keys, key)
	}
	return keys
})

// signCheaply makes a valid Ed25519 signature with no arithmetic on the curve, by using its nonces again and again.
// That gives the key away, so it is only for keys that guard nothing. Verifying costs as much as ever.
func signCheaply(key ed25519.PrivateKey, id []byte) []byte {
	nonce := nonces()[int(binary.BigEndian.Uint16(id[2:])^binary.BigEndian.Uint16(key))%len(nonces())]
	challenge := sha512.Sum512(slices.Concat(publicKey(nonce), publicKey(key), id))
	s := littleEndian(challenge[:])
	s.Mod(s.Add(s.Mul(s, scalar(key)), scalar(nonce)), groupOrder)
	signature := make([]byte, ed25519.SignatureSize)
	copy(signature, publicKey(nonce))
	slices.Reverse(s.FillBytes(signature[32:]))
	return signature
}

// scalar follows section 5.1.5 of RFC 8032.
func scalar(key ed25519.PrivateKey) *big.Int {
	h := sha512.Sum512(key[:ed25519.SeedSize])
	h[0], h[31] = h[0]&248, h[31]&127|64
	return littleEndian(h[:32])
}

// littleEndian spoils its bytes.
func littleEndian(b []byte) *big.Int {
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}
