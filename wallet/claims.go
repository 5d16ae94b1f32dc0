package wallet

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"iter"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

const (
	// maxClaimBytes is about how many bytes of claims one call returns.
	maxClaimBytes = 2 << 20
	// longestWindow stands for the admission window, which there may be no cluster to tell.
	longestWindow = time.Hour
	// longestOrder is the span of an order's copies.
	longestOrder = maxOrderCopies * longestWindow / 4
)

// paymentsSince yields the payments that expire from some time on, each with the end of its key, after a key that ends so.
func (a account) paymentsSince(since time.Time, after []byte) iter.Seq2[[]byte, saved] {
	prefix, from := a.key(paymentTable), append(bytes.Clone(after), 0)
	if len(after) == 0 { // an order's key has the expiry of its first copy
		from = bigEndian(uint64(max(since.Add(-longestOrder).Unix(), 0)))
	}
	return func(yield func([]byte, saved) bool) {
		for key, row := range a.tx.Ascend(prefix, from) {
			if row[0] == packed && int64(binary.BigEndian.Uint64(key[len(prefix):])) < since.Unix() {
				continue
			}
			if s := a.decodePayment(key, row); (s.pending() || s.decode().Expiry >= since.Unix()) && !yield(key[len(prefix):], s) {
				return
			}
		}
	}
}

// MayLackClaims reports whether the store has lost history in which it may have made a payment that expires from some time on.
func (s *Store) MayLackClaims(since time.Time) (may bool, _ error) {
	err := s.db.View(func(tx *kv.Tx) error {
		a := s.account(tx, DefaultOwner) // which is stale whenever any owner is found so
		o, _ := a.owner()
		may = o.Undated || history{stale: a.mayPay() != nil, lostUntil: o.StaleAt}.mayLack(since.Unix(), longestWindow)
		return nil
	})
	return may, err
}

// ClaimTurn returns a claim that goes with those of [Store.Claims], and keeps older copies of the store from going on after the restore.
// It is zero if the store has had no turn, or has lost its last.
func (s *Store) ClaimTurn() (claim client.Claim, _ error) {
	err := s.db.View(func(tx *kv.Tx) error {
		if last := turnRowIn(tx); last.To.Epoch != 0 && !fenceRowIn(tx).isBeaten() {
			claim.Turn = turn.Advance{From: last.From, To: last.To}.Sign(s.fence.key).Encode()
		}
		return nil
	})
	return claim, err
}

// Claims returns some of the payments that a restore of the cluster may need: those of every owner that are confirmed or pending, and expire
// from some time on. It needs no cluster. Call it with "", and then with each next cursor until that is "". See [client.WriteClaims].
func (s *Store) Claims(since time.Time, cursor string) (claims []client.Claim, next string, _ error) {
	place, err := hex.DecodeString(cursor)
	if err != nil {
		return nil, "", invalid(errors.New("that is not a cursor of claims: give the last one that was returned, or none"))
	}
	first, after, _ := bytes.Cut(place, []byte{0})
	type unsigned struct {
		owner string
		money.Payment
	}
	var found []unsigned
	if err := s.db.View(func(tx *kv.Tx) error {
		size := 0
		for key := range tx.Ascend([]byte{ownerTable}, first) {
			a := s.account(tx, string(key[1:len(key)-1]))
			if size += maxClaimBytes / MaxLines; size > maxClaimBytes {
				next = hex.EncodeToString([]byte(a.name))
				return nil
			}
			for end, saved := range a.paymentsSince(since, after) {
				if saved.confirmed() || saved.pending() && saved.Order == nil {
					found, claims = append(found, unsigned{a.name, saved.decode().Payment}), append(claims, client.Claim{Unanswered: saved.pending()})
				}
				if size += len(saved.Bytes); size > maxClaimBytes {
					next = hex.EncodeToString(append([]byte(a.name+"\x00"), end...))
					return nil
				}
			}
			after = nil
		}
		return nil
	}); err != nil {
		return nil, "", err
	}
	if err := forEach(maxParallel, places(len(found)), func(i int) error {
		w, err := s.Wallet(found[i].owner)
		if err == nil {
			claims[i].Payment, err = w.signed(found[i].Payment)
		}
		return err
	}); err != nil {
		return nil, "", err
	}
	return claims, next, nil
}
