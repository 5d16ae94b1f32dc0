package wallet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// orderVersion is the version of order files.
const orderVersion = 1

// maxOrderCopies bounds an order's file and the work of signing it. With the
// default admission window it allows for over two weeks.
const maxOrderCopies = 20_000

// An Order is a mint, a redeem or a succession that travels, as a file, between the issuer's
// key holders. It holds no secret.
//
// A payment can be admitted for a few minutes only, and gathering signatures
// can take days. So an order stands for many copies of one payment, which
// differ in nothing but their expiry, and a key holder signs them all at once.
// All spend the same coins, so at most one can ever be confirmed.
type Order struct {
	file     orderFile
	payment  money.Payment // the first copy, unsigned
	repeated bool
	holder   *orderHolder // of a redeem that has just been prepared, until it has a file
}

// An orderHolder is the wallet that holds a redeem's coins for it.
type orderHolder struct {
	hold  func(o *Order, held bool) error
	freed bool
}

// Repeated reports whether an earlier call prepared the order, under the same key.
func (o *Order) Repeated() bool { return o.repeated }

type orderFile struct {
	Version     int         `json:"version"`
	Issuer      money.Owner `json:"issuer"` // of genesis
	Payment     []byte      `json:"payment"`
	Copies      int         `json:"copies"`
	StepSeconds uint16      `json:"step_seconds"` // from one copy's expiry to the next
	// Signatures holds, for each key that has signed, its signature of each copy in turn.
	Signatures map[money.PublicKey][]byte `json:"signatures"`
}

const signatureBytes = len(money.Signature{}.Bytes)

// ReadOrder reads an order, and checks the payment and every signature in it.
func ReadOrder(path string) (*Order, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	o, err := parseOrder(text)
	if err != nil {
		return nil, fmt.Errorf("%s is not a sound order: %w", path, err)
	}
	return o, nil
}

func parseOrder(text []byte) (*Order, error) {
	var file orderFile
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, err
	}
	o, err := newOrder(file)
	if err != nil {
		return nil, err
	}
	// No id covers the lineage's signatures, so a copy in which one is damaged would pass for the order, and be saved in its place.
	return o, o.payment.Lineage.VerifySignatures()
}

func newOrder(file orderFile) (*Order, error) {
	if file.Version != orderVersion {
		return nil, fmt.Errorf("its version is %d and this program reads %d", file.Version, orderVersion)
	}
	if file.Copies < 1 || file.Copies > maxOrderCopies || file.StepSeconds == 0 {
		return nil, fmt.Errorf("an order can last from 1 to %d steps, and this has %d of %d seconds", maxOrderCopies, file.Copies, file.StepSeconds)
	}
	if file.Signatures == nil {
		file.Signatures = make(map[money.PublicKey][]byte)
	}
	o := &Order{file: file}
	if _, err := o.payment.Decode(file.Payment); err != nil {
		return nil, err
	}
	if o.payment.Kind == money.Transfer || len(o.payment.Signatures)+len(o.payment.Consents) > 0 {
		return nil, errors.New("its payment is not an unsigned mint or redeem")
	}
	if err := o.payment.CheckUnsigned(o.payment.Network, file.Issuer); err != nil {
		return nil, err
	}
	return o, o.verifySignatures()
}

func (o *Order) verifySignatures() error {
	var verifier money.Verifier
	for key, all := range o.file.Signatures {
		if !slices.Contains(o.holders(), key) || len(all) != o.file.Copies*signatureBytes {
			return fmt.Errorf("key %s is not the issuer's, or has not signed every copy", key)
		}
		for i, ref := range o.refs() {
			verifier.Add(ref.ID(o.payment.Network), []money.Signature{o.signature(key, i)})
		}
		if slices.Contains(verifier.Verify(), false) {
			return fmt.Errorf("it is not what key %s signed", key)
		}
	}
	return nil
}

// Save writes the order to a file, in place of any that is there. It leaves
// either the old file or the new, whenever the power fails.
//
// If a redeem that was prepared with no key cannot be saved, its wallet frees its coins until it is. They would otherwise count as dear as a sound order's.
func (o *Order) Save(path string) error {
	h := o.holder
	if h != nil && h.freed {
		if err := h.hold(o, true); err != nil {
			return err
		}
	}
	err := kv.WriteFile(path, []byte(o.text()))
	if h != nil && err == nil {
		o.holder = nil
	} else if h != nil {
		h.freed, err = true, errors.Join(err, h.hold(o, false))
	}
	return err
}

func (o *Order) text() string { return string(must(json.MarshalIndent(o.file, "", "  "))) + "\n" }

// Payment returns what a key holder agrees to by signing, but for the expiry.
func (o *Order) Payment() money.Payment { return o.payment }

// Issuer returns the owner whose keys are to sign.
func (o *Order) Issuer() money.Owner {
	if o.payment.PassesAuthority() {
		return o.payment.Inputs[0].Owner
	}
	return o.file.Issuer
}

// Successor returns the owner whose keys must sign too, if the order is a succession, or else zero.
func (o *Order) Successor() (successor money.Owner) {
	if o.payment.Kind == money.Succession {
		successor = o.payment.Outputs[0].Owner
	}
	return successor
}

// holders returns the keys that may sign, in ascending order.
func (o *Order) holders() []money.PublicKey {
	keys := o.Issuer().Keys()
	if o.payment.Kind == money.Succession {
		keys = append(keys, o.Successor().Keys()...)
	}
	slices.SortFunc(keys, func(a, b money.PublicKey) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(keys)
}

// Progress returns how many signatures the order has, and how many it needs. In a
// succession a holder who stays counts for both issuers, and none counts beyond an issuer's need.
func (o *Order) Progress() (have, need int) {
	if o.payment.Kind != money.Succession {
		return len(o.Signers()), o.Issuer().Threshold()
	}
	for _, issuer := range []money.Owner{o.Issuer(), o.Successor()} {
		have, need = have+min(len(slices.DeleteFunc(issuer.Keys(), o.lacks)), issuer.Threshold()), need+issuer.Threshold()
	}
	return have, need
}

func (o *Order) lacks(key money.PublicKey) bool { return o.file.Signatures[key] == nil }

// Expires returns the expiry of the last copy, after which the order is void.
func (o *Order) Expires() time.Time { return time.Unix(o.expiry(o.file.Copies-1), 0) }

// Signers returns the issuer's keys that have signed, in ascending order.
func (o *Order) Signers() []money.PublicKey {
	return slices.DeleteFunc(o.holders(), o.lacks)
}

// Sign adds a key holder's signatures. It needs no network.
func (o *Order) Sign(key money.PrivateKey) error {
	return o.SignWith(key.Public(), func(ids []money.ID) (all []byte, _ error) {
		for _, id := range ids {
			signature := key.Sign(id)
			all = append(all, signature.Bytes[:]...)
		}
		return all, nil
	})
}

// SignWith is [Order.Sign] for a key that is kept elsewhere. sign returns an Ed25519 signature of each id, one after another. They are checked.
func (o *Order) SignWith(key money.PublicKey, sign func([]money.ID) ([]byte, error)) error {
	if !slices.Contains(o.holders(), key) {
		return fmt.Errorf("key %s is not one of the issuer's: use a present holder's key", key)
	}
	var ids []money.ID
	for _, ref := range o.refs() {
		ids = append(ids, ref.ID(o.payment.Network))
	}
	all, err := sign(ids)
	signed := *o
	signed.file.Signatures = map[money.PublicKey][]byte{key: all}
	if err == nil {
		err = signed.verifySignatures()
	}
	if err == nil {
		o.file.Signatures[key] = all
	}
	return err
}

// Merge adds the signatures from another holder's file of the same order.
func (o *Order) Merge(other *Order) error {
	if o.payment.Network != other.payment.Network || o.file.Issuer != other.file.Issuer || !slices.Equal(o.refs(), other.refs()) {
		return errors.New("the files are not of the same order")
	}
	for key, all := range other.file.Signatures {
		o.file.Signatures[key] = all
	}
	return nil
}

func (o *Order) expiry(i int) int64 { return o.payment.Expiry + int64(i)*int64(o.file.StepSeconds) }

func (o *Order) refs() []money.Ref {
	refs := slices.Repeat([]money.Ref{o.payment.Ref()}, o.file.Copies)
	for i := range refs {
		refs[i].Expiry = o.expiry(i)
	}
	return refs
}

func (o *Order) signature(key money.PublicKey, i int) money.Signature {
	return money.Signature{Key: key, Bytes: [signatureBytes]byte(o.file.Signatures[key][i*signatureBytes:])}
}

// signedCopy returns copy i with the issuer's signatures.
func (o *Order) signedCopy(i int) money.Payment {
	p := o.payment
	p.Expiry, p.Signatures = o.expiry(i), nil
	for _, key := range o.Signers() {
		p.AddSignature(o.signature(key, i))
	}
	return p
}
