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
			name, _, _ := strings.Cut(string(key[1:]), "\x00")
			if p, found := s.account(tx, name).payment(d.Ref); found && !p.pending() && p.mayHavePaid() {
				receipt, _ := p.decode().Receipt()
				all = append(all, Delivery{name, d.URL, receipt})
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Delivered records that a receipt has been taken.
func (s *Store) Delivered(d Delivery) error {
	return s.db.UpdatePart(d.Owner, func(tx *kv.Tx) error {
		tx.Set(s.account(tx, d.Owner).deliveryKey(d.Receipt.Ref), nil)
		return nil
	})
}
