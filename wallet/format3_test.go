package wallet_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func newP256() (*ecdsa.PrivateKey, money.P256Key) {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	return key, must(money.P256KeyOf(key.Public()))
}

// An upgraded ledger takes format 3, and gives proofs.
type upgraded struct {
	*ledger
	successor money.Owner
	replicas  []*ecdsa.PrivateKey
	keys      money.ProofKeys
}

func newUpgraded() *upgraded {
	l := &upgraded{ledger: newLedger(), keys: money.ProofKeys{Network: network}}
	for site := range uint8(money.ProofSites) {
		key, public := newP256()
		l.replicas, l.keys.Keys = append(l.replicas, key), append(l.keys.Keys, money.ProofKey{Site: site, Key: public})
	}
	return l
}

func (l *upgraded) Info() client.Info {
	info := l.ledger.Info()
	info.Format, info.Successor = money.Format3, l.successor
	return info
}

func (l *upgraded) Proofs(_ context.Context, refs ...money.Ref) ([][]money.Attestation, error) {
	proofs := make([][]money.Attestation, len(refs))
	for i, ref := range refs {
		for site, key := range l.replicas {
			if l.outcome(ref) == api.Reason_REASON_SETTLED {
				proofs[i] = append(proofs[i], money.Attestation{Site: uint8(site), Signature: must(money.SignP256(key, money.Statement(network, 0, ref.ID(network))))})
			}
		}
	}
	return proofs, nil
}

// wantBooks checks what a wallet can spend, and the kinds of its lines, oldest first.
func wantBooks(t *testing.T, w wallet.Handle, spendable uint64, kinds string) {
	t.Helper()
	var got string
	for _, l := range must(w.Statement(wallet.Period{})) {
		got = strings.TrimSpace(string(l.Kind) + " " + got)
	}
	if b := must(w.Balance()); b.Spendable != spendable || b.Reserved != 0 || b.Stale != "" || got != kinds {
		t.Errorf("it has %+v after %q, want %d after %q", b, got, spendable, kinds)
	}
}

// reserved has a payer with 100 reserve 60 of it for an hour.
func reserved(t *testing.T) (l *upgraded, payer, merchant testWallet, token wallet.Token) {
	l, merchant = newUpgraded(), create(t)
	payer = funded(t, l.ledger, 100)
	token, _ = must(payer.Reserve(t.Context(), l, merchant.Address(), 60, time.Now().Add(time.Hour))).Token()
	return l, payer, merchant, must(wallet.ParseToken(" " + token.String() + "\r\n"))
}

func TestTrapF4AReservationIsInNeitherBalanceAndIsTakenOnce(t *testing.T) {
	l, payer, merchant, token := reserved(t)
	ctx := t.Context()
	wantError(t, errorOf(create(t).TakeToken(ctx, l, token, time.Now())), "this wallet is")
	wantError(t, errorOf(merchant.TakeToken(ctx, l, token, time.Now().Add(2*time.Hour))), "ends too soon")
	for _, want := range []bool{false, true} {
		if must(merchant.TakeToken(ctx, l, token, time.Now(), wallet.WithKey("pump 1"))) != want {
			t.Error("it does not know its own repeat")
		}
	}
	wantErrorIs(t, errorOf(merchant.image(t).TakeToken(ctx, l, token, time.Now(), wallet.WithKey("pump 2"))), wallet.ErrReceived)
	wantError(t, errorOf(wallet.ParseReceipt(token.String())), "not a receipt")
	wantBooks(t, payer, 40, "minted reserved")
	wantBooks(t, merchant, 0, "")

	wantError(t, errorOf(merchant.Capture(ctx, l, token, 61)), "only 60")
	wantError(t, errorOf(payer.Capture(ctx, l, token, 1)), "this wallet is")
	rest, _ := must(merchant.Capture(ctx, l, token, 45)).Receipt()
	wantErrorIs(t, errorOf(merchant.Capture(ctx, l, token, 0)), wallet.ErrConflict)
	if !must(merchant.image(t).Capture(ctx, l, token, 45)).Repeated {
		t.Error("it captured again")
	}
	must(payer.Receive(ctx, l, rest))
	if r := must(payer.Reclaim(ctx, l, token, 45)); !r.Repeated {
		t.Error("the rest came twice")
	}
	wantBooks(t, payer, 55, "minted reserved received")
	wantBooks(t, merchant, 45, "captured")
	must(merchant.Pay(ctx, l, stranger, 45))
}

func TestTrapF4AReservationsConditionOutlivesACrash(t *testing.T) {
	l := newUpgraded()
	payer := funded(t, l.ledger, 100)
	var crashed testWallet
	l.after = func() error { crashed = payer.image(t); return errLost }
	wantErrorIs(t, errorOf(payer.Reserve(t.Context(), l, stranger, 60, time.Now().Add(time.Hour), wallet.WithKey("k"))), wallet.ErrPending)
	l.after, l.elapsed = nil, 2*time.Hour
	wantErrorIs(t, errorOf(crashed.Pay(t.Context(), l, stranger, 60, wallet.WithKey("k"))), wallet.ErrConflict)
	token, _ := must(crashed.Reserve(t.Context(), l, stranger, 60, time.Now(), wallet.WithKey("k"))).Token()
	must(crashed.Reclaim(t.Context(), l, token, 0))
	wantBooks(t, crashed, 100, "minted reserved reclaimed")
}

// Without the window, the payer could take the money back five minutes before the merchant's deadline.
func TestTrapF1AMerchantRefusesATokenWithAnyOtherClauses(t *testing.T) {
	l, merchant, until := newUpgraded(), create(t), time.Now().Add(time.Hour).Unix()
	own, payers := money.Clause{Owner: merchant.Address(), MaxExpiry: until}, money.Clause{Owner: stranger, MinExpiry: until + 300}
	for i, clauses := range [][]money.Clause{
		{own, payers},
		{own, {Owner: stranger, MinExpiry: until + 299}},
		{own, {Owner: stranger}},
		{own, payers, {Owner: stranger}},
		{{Owner: own.Owner, MinExpiry: until + 1, MaxExpiry: until}, payers},
		{{Owner: own.Owner}, {Owner: stranger, MinExpiry: 300}},
	} {
		condition := must(money.ClausesCondition(money.NewSecret(), clauses...))
		for _, owner := range []money.Owner{condition.Owner(), stranger} {
			token, err := wallet.ParseToken(wallet.TokenText(l.give(owner, 1, 5)[0], condition))
			if err == nil {
				_, err = merchant.TakeToken(t.Context(), l, token, time.Now())
			}
			if (err == nil) != (i == 0 && owner != stranger) {
				t.Errorf("clauses %d: %v", i, err)
			}
		}
	}
}

func TestTrapF2OfACaptureAndAReclaimExactlyOneIsConfirmed(t *testing.T) {
	l, payer, merchant, token := reserved(t)
	wantError(t, errorOf(payer.Reclaim(t.Context(), l, token, 0)), "still reserved")
	l.before = func() error { // the capture was admitted in time, and ends just before the reclaim
		l.before, l.elapsed = nil, time.Hour-time.Minute
		defer func() { l.elapsed = time.Hour }()
		return errorOf(merchant.Capture(t.Context(), l, token, 45))
	}
	l.elapsed = time.Hour
	wantErrorIs(t, errorOf(payer.Reclaim(t.Context(), l, token, 0)), wallet.ErrCaptured)
	must(payer.Reclaim(t.Context(), l, token, 45))
	wantBooks(t, payer, 55, "minted reserved received")

	l, payer, merchant, token = reserved(t)
	l.before = func() error { // or just after
		l.before, l.elapsed = nil, time.Hour
		defer func() { l.elapsed = 0 }()
		return errorOf(payer.Reclaim(t.Context(), l, token, 0))
	}
	if must(merchant.Capture(t.Context(), l, token, 45)).Result.Confirmed() || !must(payer.Reclaim(t.Context(), l, token, 0)).Repeated {
		t.Error("the money was taken twice")
	}
	l.elapsed = time.Hour + time.Second
	wantError(t, errorOf(merchant.Capture(t.Context(), l, token, 45)), "ended at")
	wantBooks(t, payer, 100, "minted reserved reclaimed")
	wantBooks(t, merchant, 0, "")
}

func TestTrapF3APayerFindsTheRestWithoutAReceipt(t *testing.T) {
	for i, after := range []time.Duration{0, 17*time.Minute + time.Second, time.Hour - 30*time.Second} {
		l, payer, merchant, token := reserved(t)
		captured := uint64(20 * i)
		l.elapsed = after
		must(merchant.Capture(t.Context(), l, token, captured))
		l.elapsed, l.pruned = after*1000, true
		wantErrorIs(t, errorOf(payer.Reclaim(t.Context(), l, token, captured+1)), wallet.ErrCaptured)
		if r := must(payer.Reclaim(t.Context(), l, token, captured)); r.Amount != 60-captured || r.Repeated {
			t.Errorf("got %+v", r)
		}
		wantBooks(t, payer, 100-captured, "minted reserved received")
	}
}

func TestAProofOutlastsItsCoinAndShowsOneLine(t *testing.T) {
	l, payee, ctx := newUpgraded(), create(t), t.Context()
	payer := funded(t, l.ledger, 100)
	old, _ := must(payer.Pay(ctx, l.ledger, stranger, 1)).Receipt()
	wantErrorIs(t, errorOf(payer.Prove(ctx, l, old.String(), false)), wallet.ErrShowsAll)
	must(must(payer.Prove(ctx, l, old.String(), true)).Verify(&l.keys))

	r := must(payer.PayList(ctx, l, []wallet.Payee{{To: stranger, Amount: 7}, {To: payee.Address(), Amount: 30}, {To: stranger, Amount: 8}}, wallet.WithKey("wages")))[1].Receipt
	wantError(t, errorOf(payee.Prove(ctx, l, r.String(), true)), "full receipt")
	more := r
	more.Coin.Value++
	wantError(t, errorOf(payer.Prove(ctx, l, more.String(), true)), "no such payment")
	proof := must(payer.image(t).Prove(ctx, l, r.String(), false))
	must(payee.Receive(ctx, l, must(wallet.ParseReceipt(proof.String()))))
	must(payee.Pay(ctx, l, stranger, 30))
	proof.Attestations = nil
	wantError(t, errorOf(proof.Verify(&l.keys)), "no signatures")
	proof = must(wallet.ParseFullReceipt(must(payee.Prove(ctx, l, proof.String(), false)).String()))
	shown := proof.Excerpt.Append(nil)
	if must(proof.Verify(&l.keys)) != r.Coin || bytes.Contains(shown, stranger.Append(nil)) || bytes.Contains(shown, payer.Address().Append(nil)) {
		t.Error("it shows something else")
	}

	l.before = func() error { return errLost }
	unsent, _ := payer.Pay(ctx, l, stranger, 1)
	full, _ := unsent.FullReceipt()
	wantError(t, errorOf(payer.Prove(ctx, l, full.String(), false)), "nothing to prove")
	full.Attestations = proof.Attestations
	wantError(t, errorOf(full.Verify(&l.keys)), "forged or altered")
}

func TestADeviceAloneCanSpendAndCannotStopItsBank(t *testing.T) {
	l, ctx := newUpgraded(), t.Context()
	bank := funded(t, l.ledger, 100)
	key, public := newP256()
	ann := must(bank.store.AddDevice("ann", public))
	sign := func(id money.ID) money.P256Signature { return must(money.SignP256(key, id[:])) }
	r, _ := must(bank.Pay(ctx, l.ledger, ann.Address(), 50)).Receipt() // in format 1
	must(ann.Receive(ctx, l, r))
	wantError(t, errorOf(ann.NewRequest("tea", 1, time.Now())), "device")

	lapsing, err := ann.Pay(ctx, l, stranger, 20)
	wantErrorIs(t, err, wallet.ErrUnsigned)
	check(ann.Resume(ctx, l))
	l.elapsed = window
	check(ann.Resume(ctx, l))
	wantBooks(t, ann, 50, "received")

	p, _ := ann.Pay(ctx, l, stranger, 20)
	ann = must(bank.image(t).store.Wallet("ann"))
	wantError(t, errorOf(ann.Sign(ctx, l, p.ID(), sign(lapsing.ID()))), "not the device's signature")
	if first, again := must(ann.Sign(ctx, l, p.ID(), sign(p.ID()))), must(ann.Sign(ctx, l, p.ID(), sign(p.ID()))); first.Repeated || !again.Repeated || !again.Result.Confirmed() {
		t.Errorf("got %v, and then %v", first.Result, again.Result)
	}
	wantBooks(t, ann, 30, "received paid")

	delete(l.unspent, p.Coin(p.ID(), 1)) // the device spends its change through another bank
	check(ann.Check(ctx, l))
	wantBooks(t, ann, 0, "received paid adjusted")
	must(must(ann.Store().Wallet(wallet.DefaultOwner)).Pay(ctx, l, stranger, 1))
}

func TestADevicesKeyReadsAlikeInEveryUsualForm(t *testing.T) {
	key, want := newP256()
	der := must(x509.MarshalPKIXPublicKey(key.Public()))
	texts := []string{"\ufeff" + strings.ReplaceAll(string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der})), "\n", "\r\n")}
	for _, raw := range [][]byte{der, want[:], must(key.PublicKey.Bytes())} {
		texts = append(texts, string(raw), strings.ToUpper(hex.EncodeToString(raw))+"\n", base64.StdEncoding.EncodeToString(raw), base64.RawURLEncoding.EncodeToString(raw))
	}
	for _, text := range texts {
		if got, err := wallet.ParseDeviceKey(text); got != want || err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
	wantError(t, errorOf(wallet.ParseDeviceKey(string(must(x509.MarshalPKCS8PrivateKey(key))))), "public half")
	wantError(t, errorOf(wallet.ParseDeviceKey(string(must(x509.MarshalPKIXPublicKey(must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)).Public()))))), "P-256")
}

func TestTheServiceReservesForADeviceAndProvesIt(t *testing.T) {
	l, bank := newUpgraded(), create(t)
	type answer struct {
		Code, Proof, Amount string
		Owners              []struct{ Address money.Owner }
		Payment             struct {
			State, Token, FullReceipt string
			ID                        money.ID
		}
	}
	call := func(name, code, format string, args ...any) (a answer) {
		t.Helper()
		request, reply := httptest.NewRequest("POST", "/kestrel.wallet.v1.WalletService/"+name, strings.NewReader(fmt.Sprintf(format, args...))), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		bank.store.Handler(l, wallet.ServiceOptions{}).ServeHTTP(reply, request)
		if check(json.Unmarshal(reply.Body.Bytes(), &a)); a.Code != code {
			t.Fatalf("%s: %s", name, reply.Body)
		}
		return a
	}
	key, public := newP256()
	call("AddOwners", "invalid_argument", `{"names": ["ann"], "deviceKey": ""}`)
	call("AddOwners", "failed_precondition", `{"names": ["default"], "deviceKey": "%x"}`, public[:])
	ann := call("AddOwners", "", `{"names": ["ann"], "deviceKey": "%x"}`, public[:]).Owners[0].Address
	call("Receive", "", `{"owner": "ann", "key": "in", "receipt": "%s"}`, l.give(ann, 1, 100)[0])
	unsigned := call("Reserve", "", `{"owner": "ann", "key": "fuel", "to": "%s", "amount": 60, "until": "%s"}`, bank.Address(), time.Now().Add(time.Hour).Format(time.RFC3339)).Payment
	signed := call("Sign", "", `{"owner": "ann", "id": "%s", "signature": "%x"}`, unsigned.ID, must(money.SignP256(key, unsigned.ID[:]))).Payment
	taken := call("TakeToken", "", `{"owner": "default", "key": "pump", "token": "%s", "neededUntil": "%s"}`, signed.Token, time.Now().Add(time.Minute).Format(time.RFC3339))
	call("Capture", "invalid_argument", `{"owner": "default", "token": "%s"}`, signed.Token)
	capture := call("Capture", "", `{"owner": "default", "token": "%s", "amount": 45}`, signed.Token).Payment
	rest := call("Reclaim", "", `{"owner": "ann", "token": "%s", "captured": 45}`, signed.Token)
	proof := must(wallet.ParseFullReceipt(call("Prove", "", `{"owner": "ann", "receipt": "%s"}`, capture.FullReceipt).Proof))
	if got := fmt.Sprintln(unsigned.State, signed.State, taken.Amount, rest.Amount, must(proof.Verify(&l.keys)).Value); got != "STATE_UNSIGNED STATE_CONFIRMED 60 15 15\n" {
		t.Errorf("got %s", got)
	}
}

func TestTrapC6TheIssuerChangesAndOutlivesItsWallet(t *testing.T) {
	l, ctx := newUpgraded(), t.Context()
	w, bank := funded(t, l.ledger, 100), create(t)
	bank.receiveAll(t, l.ledger, l.give(bank.Address(), 1, 9))
	heirs := []money.PrivateKey{holders[0], money.GenerateKey()} // of whom one stays
	heir := must(money.NewOwner(2, heirs[0].Public(), heirs[1].Public()))
	submit := func(w testWallet, o *wallet.Order, keys ...money.PrivateKey) (wallet.Payment, error) {
		path := t.TempDir() + "/order"
		for _, key := range keys {
			check(o.Sign(key))
		}
		check(o.Save(path))
		return w.Submit(ctx, l, must(wallet.ReadOrder(path)))
	}
	formers := signed(must(w.PrepareMint(ctx, l, stranger, 5, time.Hour)))
	wantError(t, errorOf(w.PrepareSuccession(ctx, l, heir, 0)), "operator expects")
	l.successor = heir
	wantError(t, errorOf(w.PrepareMint(ctx, l, stranger, 5, 0)), "operator expects")
	wantError(t, errorOf(w.Pay(ctx, l, heir, 5)), "signing keys")
	succession := must(w.PrepareSuccession(ctx, l, heir, time.Hour))
	wantError(t, errorOf(submit(w, succession, holders...)), "3 of the 4")
	must(submit(w, succession, heirs[1]))

	wantError(t, errorOf(w.Submit(ctx, l, formers)), "operator expects")
	wantError(t, errorOf(bank.PrepareRedeem(ctx, l, 5, 0)), "paying the issuer's wallet")
	mint := must(w.PrepareMint(ctx, l, w.Address(), 5, 0))
	wantError(t, mint.Sign(holders[1]), "not one of the issuer's")
	must(submit(w, mint, heirs...))
	last := must(submit(w, must(w.PrepareRedeem(ctx, l, 30, 0)), heirs...))
	wantBooks(t, w, 75, "minted minted redeemed")

	fresh := create(t)
	wantError(t, errorOf(fresh.PrepareMint(ctx, l, stranger, 5, 0)), "issuer recover")
	present, _ := last.Leaves(last.ID())
	lies := []money.Authority{{Coin: present.Coin}, {Coin: last.Inputs[0], Lineage: present.Lineage}}
	wantError(t, errorOf(fresh.RecoverAuthority(ctx, l, lies)), "no authority coin")
	must(fresh.RecoverAuthority(ctx, l, append(lies, present)))
	fresh = fresh.image(t)
	must(submit(fresh, must(fresh.PrepareMint(ctx, l, fresh.Address(), 8, 0)), heirs...))
	wantBooks(t, fresh, 8, "minted")
}

func FuzzParseWords(f *testing.F) {
	p := money.Payment{Format: money.Format3, Outputs: []money.Output{{Owner: stranger, Value: 1}, {Owner: issuer}}}
	condition := must(money.ClausesCondition(money.Secret{}, money.Clause{Owner: stranger, MaxExpiry: 1}, money.Clause{Owner: issuer}))
	for _, word := range []string{
		wallet.FullReceipt{Excerpt: p.Excerpts(0, 1)[0], Attestations: make([]money.Attestation, 2)}.String(),
		wallet.TokenText(wallet.Receipt{Coin: money.Coin{Output: money.Output{Owner: condition.Owner(), Value: 1}}}, condition),
	} {
		raw := must(base64.RawURLEncoding.DecodeString(word[5:]))
		f.Add(raw[:len(raw)-4])
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		receipt, token := wallet.CheckedWord("kesr2", raw), wallet.CheckedWord("kesv1", raw)
		if r, err := wallet.ParseFullReceipt(receipt); err == nil && r.String() != receipt {
			t.Fatal("one receipt has two forms")
		}
		if r, err := wallet.ParseToken(token); err == nil && r.String() != token {
			t.Fatal("one token has two forms")
		}
	})
}
