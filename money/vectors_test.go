package money_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/money"
)

// This saves writing the vectors by hand. It is off so that a change of bytes fails the test. Use it only when the format is meant
// to change. It has no gain to measure. See journal/payment-bytes.md.
var update = flag.Bool("update", false, "rewrite the published test vectors")

type keyVector struct {
	Seed      money.Seed      `json:"seed"`
	PublicKey money.PublicKey `json:"public_key"`
	Address   money.Owner     `json:"address"`
}

type paymentVector struct {
	Name    string            `json:"name"`
	Expiry  int64             `json:"expiry,string"`
	Nonce   uint64            `json:"nonce,string"`
	Kind    money.Kind        `json:"kind"`
	Amount  uint64            `json:"amount,string"`
	Inputs  []money.Coin      `json:"inputs"`
	Outputs []money.Output    `json:"outputs"`
	Signers []money.PublicKey `json:"signers"`
	Digest  money.Digest      `json:"digest"`
	ID      money.ID          `json:"id"`
	Bytes   string            `json:"bytes"`
}

type invalidVector struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
	Bytes  string `json:"bytes"`
}

type vectors struct {
	Network          money.Network     `json:"network"`
	Keys             []keyVector       `json:"keys"`
	IssuerThreshold  int               `json:"issuer_threshold"`
	IssuerKeys       []money.PublicKey `json:"issuer_keys"`
	Issuer           money.Owner       `json:"issuer"`
	GenesisAuthority money.Coin        `json:"genesis_authority"`
	Payments         []paymentVector   `json:"payments"`
	Invalid          []invalidVector   `json:"invalid"`
}

func (v *vectors) add(name string, p *money.Payment, raw []byte) {
	if reason := judge(raw); reason != 0 {
		apiName := "REASON_" + strings.ToUpper(strings.ReplaceAll(reason.String(), " ", "_"))
		v.Invalid = append(v.Invalid, invalidVector{name, apiName, hex.EncodeToString(raw)})
		return
	}
	var signers []money.PublicKey
	for _, s := range p.Signatures {
		signers = append(signers, s.Key)
	}
	outputs := append([]money.Output{}, p.Outputs...) // never null
	v.Payments = append(v.Payments, paymentVector{name, p.Expiry, p.Nonce, p.Kind, p.Amount, p.Inputs, outputs, signers, p.Ref().Digest, p.ID(), hex.EncodeToString(raw)})
}

// Other people's clients are written against the vectors. A change here is a new protocol version.
func TestPublishedVectorsAreCurrent(t *testing.T) {
	v := vectors{
		Network: network, IssuerThreshold: issuer.Threshold(), IssuerKeys: issuer.Keys(), Issuer: issuer,
		GenesisAuthority: money.GenesisAuthority(network, issuer),
	}
	for _, k := range append(by(alice, bob, carol), holders...) {
		v.Keys = append(v.Keys, keyVector{k.Seed(), k.Public(), k.Owner()})
	}
	largest := rule{"the largest numbers", transfer, func(p *money.Payment) {
		manyInputs(1, money.MaxValue)(p)
		p.Nonce, p.Inputs[0].Index, p.Outputs[0].KeyVersion = 1<<64-2, 0x0102, 3
	}, by(alice), 0}
	for _, r := range append([]rule{largest}, rules...) {
		if p := r.payment(); len(p.Inputs)+len(p.Outputs) < 10 {
			v.add(r.name, p, p.Encode())
		}
	}
	good := rules[0].payment().Encode()
	v.add("cut short", nil, good[:len(good)-1])
	v.add("version 2", nil, append([]byte{2}, good[1:]...))
	good[len(good)-40]++
	v.add("altered signature", nil, good)

	checkPublished(t, "../docs/test-vectors.json", v)
}

func TestPublishedVectorsOfFormat3AreCurrent(t *testing.T) {
	type valid struct {
		paymentVector
		Secret   money.Secret `json:"secret"`
		Excerpts []string     `json:"excerpts"`
	}
	var v vectors
	var payments []valid
	for _, r := range rules3 {
		p := r.payment()
		if v.add(r.name, p, p.Encode()); r.want != 0 {
			continue
		}
		whole := valid{paymentVector: v.Payments[len(payments)], Secret: p.Secret}
		for _, e := range p.Excerpts(0, len(p.Outputs)) {
			whole.Excerpts = append(whole.Excerpts, hex.EncodeToString(e.Append(nil)))
		}
		payments = append(payments, whole)
	}
	for _, k := range slices.Concat(by(alice, bob, carol), holders, heirs) {
		v.Keys = append(v.Keys, keyVector{k.Seed(), k.Public(), k.Owner()})
	}
	checkPublished(t, "../docs/test-vectors-3.json", map[string]any{
		"network": network, "issuer": issuer, "keys": v.Keys, "payments": payments, "invalid": v.Invalid,
		"p256": map[string]any{
			"private_key": hex.EncodeToString(sure(phoneKey.Bytes())), "public_key": sure(money.P256KeyOf(phoneKey.Public())),
			"first_salt": money.Secret{1}, "condition": phone, "address": phone.Owner(),
		},
	})
}

func checkPublished(t *testing.T, vectorsPath string, v any) {
	want, err := json.MarshalIndent(v, "", "  ")
	if want = append(want, '\n'); err == nil && *update {
		err = os.WriteFile(vectorsPath, want, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(vectorsPath); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%s is not what this code produces (%v): if that is meant, run go test ./money -update", vectorsPath, err)
	}
}
