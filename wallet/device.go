package wallet

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/money"
)

// An owner may keep its key in a device, such as a phone's secure element. The store then keeps its coins
// and its books, but cannot spend: each payment is saved, and stays pending until it is signed or has expired.

// ErrUnsigned comes with [ErrPending], and means that a payment waits for its owner's device: see [Wallet.Sign].
var ErrUnsigned = errors.New("it waits for the device's signature of its id")

var errDevice = errors.New("an owner whose key is in a device cannot do that: use an owner whose key the wallet holds")

// AddDevice is [Store.AddWallet] for an owner whose P-256 key is in a device. Its address
// follows from that key alone, so any other store or program can take over, given the receipts. No two owners of one store can have the same key.
func (s *Store) AddDevice(name string, key money.P256Key) (*Wallet, error) {
	return s.add(normalName(name), findOwner, key)
}

// deviceOf returns the condition of a device's key, or zero for the zero key.
func deviceOf(key money.P256Key) (money.Condition, error) {
	if key == (money.P256Key{}) {
		return money.Condition{}, nil
	}
	device, err := money.P256Condition(money.Secret{}, key)
	return device, invalid(err)
}

func (a account) device() money.Condition {
	o, _ := a.owner()
	return o.Device
}

// A deviceRow keeps two owners from sharing an address, at which both could receive one coin.
type deviceRow struct {
	Owner  string          `json:"owner"`
	Device money.Condition `json:"device"`
}

func deviceKey(device money.Condition) []byte {
	return append([]byte{deviceTable}, device.Owner().String()...)
}

// setDevice does nothing with the zero condition. Its change must run alone.
func (a account) setDevice(device money.Condition) {
	if o, _ := a.owner(); device != (money.Condition{}) {
		o.Device = device
		a.setOwner(o)
		save(a.tx, deviceKey(device), deviceRow{a.name, device})
	}
}

// hasDevice also means that coins may be spent without the store, and so are no sign that it is an old copy.
func (a account) hasDevice() bool { return a.device() != money.Condition{} }

func (w *Wallet) hasDevice() bool { return w.device != money.Condition{} }

// awaitsDevice reports whether a payment needs the device's signature, and lacks it.
func (w *Wallet) awaitsDevice(p money.Payment) bool {
	return w.hasDevice() && signersOf(p)[w.Address()] && !slices.ContainsFunc(p.Consents, func(c money.Consent) bool { return c.Condition == w.device })
}

// Sign gives a payment its device's signature, and finishes it as [Wallet.Pay] would have. The signature is
// ECDSA with SHA-256 of the id's 32 bytes. If the payment has an outcome already, Sign returns that.
func (w *Wallet) Sign(ctx context.Context, c Cluster, id money.ID, signature money.P256Signature) (Payment, error) {
	if !w.hasDevice() {
		return Payment{}, fmt.Errorf("the wallet holds the key of %q, and signs for it by itself: name the owner whose key is in the device", w.name)
	}
	if !w.device.P256Key().Verify(id[:], signature) {
		return Payment{}, invalid(errors.New("that is not the device's signature of this payment: sign the id's 32 bytes, and not its digits, with ECDSA and SHA-256"))
	}
	var repeated bool
	p, err := w.send(ctx, c, func(a account) (saved, error) {
		s, found := a.paymentWithID(id)
		if !found {
			return saved{}, notFound(fmt.Errorf("this wallet has no payment %s", id))
		}
		p := s.decode().Payment
		if repeated = !w.awaitsDevice(p); s.pending() && !repeated {
			p.AddConsent(money.Consent{Condition: w.device, Signature: signature})
			s.Bytes = p.Encode()
			a.setPayment(s)
		}
		return s, nil
	})
	if errors.Is(err, errNotFound) {
		return Payment{}, w.doubtAbsence(ctx, c, err, time.Time{})
	}
	p.Repeated = repeated
	return p, onlyPending(err)
}

// paymentWithID is quick for a payment that is pending.
func (a account) paymentWithID(id money.ID) (saved, bool) {
	for _, ref := range a.pending(nil) {
		if ref.ID(a.network) == id {
			return a.payment(ref)
		}
	}
	return a.findPayment(func(ref money.Ref) bool { return ref.ID(a.network) == id })
}

// decodeWord returns the bytes that some text has in PEM, hexadecimal or either kind of base 64. Anything else is returned as it is.
func decodeWord(text string) []byte {
	if block, _ := pem.Decode([]byte(strings.TrimFunc(text, isInvisible))); block != nil {
		return block.Bytes
	}
	for _, decode := range []func(string) ([]byte, error){hex.DecodeString, base64.RawStdEncoding.DecodeString, base64.RawURLEncoding.DecodeString} {
		if raw, err := decode(strings.TrimRight(CleanWord(text), "=")); err == nil {
			return raw
		}
	}
	return []byte(text)
}

// ParseDeviceKey reads a P-256 public key as a point or in X.509's form, in PEM, hexadecimal, base 64 or plain bytes.
func ParseDeviceKey(text string) (money.P256Key, error) {
	raw := decodeWord(text)
	if len(raw) == len(money.P256Key{}) {
		_, err := money.P256Key(raw).ECDSA()
		return money.P256Key(raw), invalid(err)
	}
	public, err := x509.ParsePKIXPublicKey(raw)
	if err != nil {
		if public, err = ecdsa.ParseUncompressedPublicKey(elliptic.P256(), raw); err != nil {
			return money.P256Key{}, invalid(errors.New("that is not a public key: give the public half of a P-256 key, in PEM, hexadecimal or base 64"))
		}
	}
	key, err := money.P256KeyOf(public)
	return key, invalid(err)
}

// ParseDeviceSignature reads a signature in DER, or as r and s in 64 bytes, in hexadecimal, base 64 or plain bytes.
func ParseDeviceSignature(text string) (money.P256Signature, error) {
	raw := decodeWord(text)
	signature, err := money.P256SignatureOf(raw)
	if err == nil {
		return signature, nil
	} else if len(raw) == len(signature) {
		return money.P256Signature(raw), nil
	}
	return signature, invalid(errors.New("that is not a P-256 signature: give it in DER or as 64 bytes, in hexadecimal or base 64"))
}
