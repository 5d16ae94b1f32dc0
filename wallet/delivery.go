package wallet

import (
	"errors"
	"net/url"
	"strings"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// maxURLBytes keeps a request within a QR code that a phone can read.
const maxURLBytes = 512

// A RequestOption changes [Wallet.NewRequest].
type RequestOption func(*Request)

// WithReceiptURL asks the payer's service to post the receipt to an address.
func WithReceiptURL(address string) RequestOption { return func(r *Request) { r.ReceiptURL = address } }

func checkReceiptURL(address string) error {
	u, err := url.Parse(address)
	plain := !strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' })
	if address != "" && (err != nil || len(address) > maxURLBytes || !plain || u.Host == "" || u.User != nil || u.Scheme != "http" && u.Scheme != "https") {
		return invalid(errors.New("the address for a receipt must be an http or https URL of up to 512 ASCII characters, with no user's name"))
	}
	return nil
}

// delivering saves a [Delivery] together with a payment.
func delivering(address string) PayOption { return func(o *payOptions) { o.deliverTo = address } }

// A Delivery is a receipt that a payee's host has yet to take.
type Delivery struct {
	Owner   string
	URL     string
	Receipt Receipt
}

type delivery struct {
	URL string    `json:"url"`
	Ref money.Ref `json:"ref"`
}

func (a account) deliveryKey(ref money.Ref) []byte { return a.key(deliveryTable, ref.Digest[:]) }

// addDelivery reports whether it has given a payment its one delivery, which a repeat may be the first to ask for,
// or may send elsewhere while it waits. The caller saves the payment.
func (a account) addDelivery(s *saved, address string) bool {
	if address == "" || !s.mayHavePaid() {
		return false
	}
	if waiting := new(delivery); s.Delivers && (!load(a.tx, a.deliveryKey(s.Ref), waiting) || waiting.URL == address) {
		return false
	}
	s.Delivers = true
	save(a.tx, a.deliveryKey(s.Ref), delivery{address, s.Ref})
	return true
}

// Deliveries returns up to so many receipts that are still to be delivered. A pending payment has none yet.
// It asks wanted about every one first.
func (s *Store) Deliveries(wanted func(address string, ref money.Ref) bool, most int) (all []Delivery, _ error) {
	err := s.db.View(func(tx *kv.Tx) error {
		for key, row := range tx.Ascend([]byte{deliveryTable}, nil) {
			var d delivery
			if decodeRow(row, &d); !wanted(d.URL, d.Ref) || len(all) == most {
				continue
			}
			if due, isDue := s.account(tx, ownerInKey(key)).due(d); isDue {
				all = append(all, due)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

func (a account) due(d delivery) (_ Delivery, isDue bool) {
	p, isSettled := a.settled(d.Ref)
	if !isSettled {
		return Delivery{}, false
	}
	receipt, _ := p.decode().Receipt()
	return Delivery{a.name, d.URL, receipt}, true
}

// DeliveryOf returns the receipt of an owner's payment, if that is among the [Store.Deliveries].
func (s *Store) DeliveryOf(owner string, ref money.Ref) (due Delivery, isDue bool, _ error) {
	err := s.db.ViewPart(owner, func(tx *kv.Tx) error {
		var d delivery
		if a := s.account(tx, owner); load(tx, a.deliveryKey(ref), &d) {
			due, isDue = a.due(d)
		}
		return nil
	})
	return due, isDue && err == nil, err
}

// OnDelivery has the store call due, which must not wait, when a call has left a receipt to be delivered.
// That only saves time: some are told twice, and some are found only by [Store.Deliveries], as after a crash.
func (s *Store) OnDelivery(due func(Delivery)) { s.onDelivery.Store(&due) }

// announceDelivery is for a payment that has its outcome.
func (s *Store) announceDelivery(owner string, ref money.Ref) {
	s.db.ViewPart(owner, func(tx *kv.Tx) error { // after a failure, the next search finds them
		a, d := s.account(tx, owner), new(delivery)
		s.announceParcels(a, ref, false)
		if tell := s.onDelivery.Load(); tell != nil && load(tx, a.deliveryKey(ref), d) {
			if due, isDue := a.due(*d); isDue {
				(*tell)(due)
			}
		}
		return nil
	})
}

// Delivered records that a receipt has been taken.
func (s *Store) Delivered(d Delivery) error {
	return s.db.UpdatePart(d.Owner, func(tx *kv.Tx) error {
		tx.Set(s.account(tx, d.Owner).deliveryKey(d.Receipt.Ref), nil)
		return nil
	})
}
