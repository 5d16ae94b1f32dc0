package main

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// This file follows docs/retail.md, docs/wallet.md, docs/service.md and docs/issuer.md.

// The exit codes of a command that pays, besides 0.
const (
	notPaid     = 1
	notYetKnown = 4
	conflicting = 6
)

// A walletReply has the fields that the check reads, of what any wallet command prints.
type walletReply struct {
	code                                            int
	text                                            string
	ID, Address, Phrase, Receipt, Token, Proof, URI string
	Spendable                                       int
	Paid                                            bool
	Recheck                                         []any
}

// A purse is a wallet file that is used through the commands.
type purse struct {
	cluster               *local
	file, address, phrase string
}

func (w purse) runWithin(limit time.Duration, args ...string) (r walletReply) {
	ctx, cancel := context.WithTimeout(w.cluster.ctx, limit)
	defer cancel()
	var complaints bytes.Buffer
	cmd := w.cluster.tool(ctx, append(slices.Clone(args), "--wallet", w.file, "--json")...)
	cmd.Dir, cmd.Stderr = w.cluster.dir, &complaints
	text, err := cmd.Output()
	_ = json.Unmarshal(text, &r) // a command that fails may print nothing
	r.code, r.text = exitCode(err), strings.TrimSpace(string(text)+complaints.String())
	return r
}

func (w purse) run(args ...string) walletReply { return w.runWithin(recoveryLimit, args...) }

func (w purse) do(args ...string) walletReply { return w.run(append([]string{"wallet"}, args...)...) }

// insist kills a command that pays later and later in its run, and repeats it until its result is known.
func (w purse) insist(args ...string) walletReply {
	for limit := jitter(60 * time.Millisecond); ; limit *= 2 {
		if r := w.runWithin(limit, append([]string{"wallet"}, args...)...); r.code >= 0 && r.code != notYetKnown || limit > recoveryLimit {
			return r
		}
	}
}

// A trade is two wallets, of which the first begins with a deposit.
type trade struct {
	*stage
	name        string
	payer, shop purse
}

func (t trade) want(r walletReply, code int, what string) walletReply {
	t.claim(r.code == code, "%s exited with %d: %.120s", what, r.code, r.text)
	return r
}

func (t trade) claim(held bool, format string, args ...any) {
	t.cluster.record.claimed(held, "%s: %s", t.name, fmt.Sprintf(format, args...))
}

func (t trade) wantPaid(amount int) {
	payer, shop := t.payer.do("balance").Spendable, t.shop.do("balance").Spendable
	t.claim(payer == deposit-amount && shop == amount, "%d were to be paid; the payer is short of %d, and the shop has %d", amount, deposit-payer, shop)
}

func (t trade) write(name string, content []byte) (path string) {
	path = filepath.Join(t.cluster.dir, t.name+"-"+name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.claim(false, "%v", err)
	}
	return path
}

// runRetail has several trades go on at once under random faults, and ends with one that a restore loses.
// Their coins are not in the record of payments, so they have a cluster to themselves.
func (s changer) runRetail() error {
	l := s.cluster
	l.record.add(func(r *Record) { r.Plans = l.plans })
	create := func(name string) purse {
		w := purse{cluster: l, file: name + ".wallet"}
		made := w.do("create", "--no-passphrase")
		w.address, w.phrase = made.Address, made.Phrase
		return w
	}
	treasury := create("treasury")
	open := func(name string) trade {
		t := trade{s.stage, name, create(name + "-payer"), create(name + "-shop")}
		minted := treasury.run("mint", fmt.Sprint(deposit), "--to", t.payer.address, "--trial-key", "offline/issuer-1.key", "--trial-key", "offline/issuer-2.key")
		t.payer.do("receive", minted.Receipt)
		return t
	}
	disaster := restorer{s, backupAlone}
	stopBackup, err := disaster.archive().start(0)
	if err != nil {
		return err
	}
	defer stopBackup()
	var trades []func()
	for name, play := range map[string]func(trade){
		"phone": trade.payByPhone, "reservation": trade.reserve, "sale": trade.sell, "list": trade.payAList, "service": trade.deliver,
		"issuer": func(t trade) { t.reportOn(treasury) },
	} {
		t := open(name)
		trades = append(trades, func() { play(t) })
	}
	lost := open("lost")
	storming, calm := context.WithCancel(s.ctx)
	go func() {
		defer calm()
		var all sync.WaitGroup
		for _, play := range trades {
			all.Go(play)
		}
		all.Wait()
	}()
	s.last = "faults at two sites, beside wallets that are killed"
	s.storm(storming, s.fork(), s.ranked()[:2], 2*time.Second)
	if err := errors.Join(s.recover(), disaster.archive().awaitCurrent()); err != nil {
		return err
	}
	stopBackup()
	return lost.loseASale(disaster)
}

func (t trade) payByPhone() {
	phone := newPhoneOwner().phone
	public, _ := x509.MarshalPKIXPublicKey(&phone.PublicKey)
	t.payer.do("add", "ann", "--device-key", t.write("phone.pem", pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public})))
	ann := func(args ...string) walletReply { return t.payer.do(append(args, "--owner", "ann")...) }
	sign := func(key *ecdsa.PrivateKey, id string) string {
		message, _ := hex.DecodeString(id)
		digest := sha256.Sum256(message)
		signature, _ := ecdsa.SignASN1(rand.Reader, key, digest[:])
		return hex.EncodeToString(signature)
	}
	ann("receive", t.payer.insist("pay", ann("address").Address, "500", "--idempotency-key", "top-up").Receipt)

	unsigned := t.want(ann("pay", t.shop.address, "500"), notYetKnown, "a payment that the phone has yet to sign")
	t.claim(ann("sign", unsigned.ID, sign(newPhoneOwner().phone, unsigned.ID)).code != 0, "another phone's signature was refused")
	for deadline := now() + 2*doubtLimit; ann("balance").Spendable != 500 && now() < deadline && sleep(t.ctx, 3*time.Second); {
		ann("status")
	}
	t.want(ann("sign", unsigned.ID, sign(phone, unsigned.ID)), notPaid, "a signature that came after the coins were freed")

	id := ann("pay", t.shop.address, "500").ID
	t.shop.do("receive", t.want(t.payer.insist("sign", id, sign(phone, id), "--owner", "ann"), 0, "the phone's signature").Receipt)
	t.wantPaid(500)
}

func (t trade) reserve() {
	token := t.want(t.payer.insist("reserve", t.shop.address, "1000", "--until", "1h", "--idempotency-key", "room"), 0, "a reservation").Token
	t.claim(t.shop.do("take-token", token, "--until", "2h").code != 0, "a token that ends too soon was refused")
	t.want(t.shop.do("take-token", token, "--until", "30m"), 0, "taking the token")
	t.claim(t.shop.do("take-token", token, "--until", "30m").code != 0, "taking it again was refused")
	t.want(t.payer.do("reclaim", token), notPaid, "reclaiming before the deadline")
	t.want(t.shop.insist("capture", token, "625"), 0, "the capture")
	t.want(t.shop.do("capture", token, "1000"), conflicting, "a second capture")
	t.want(t.payer.insist("reclaim", token, "--captured", "625"), 0, "reclaiming the rest")
	t.wantPaid(625)

	token = t.want(t.payer.do("reserve", t.shop.address, "1000", "--until", "35s"), 0, "a short reservation").Token
	t.shop.do("take-token", token, "--until", "1s")
	sleep(t.ctx, 35*time.Second+time.Duration(timeSlack))
	t.want(t.shop.do("capture", token, "1000"), notPaid, "a capture after the deadline")
	t.want(t.payer.insist("reclaim", token), 0, "reclaiming after it")
	t.wantPaid(625)
}

func (t trade) keys() (path string) {
	text, _ := (&operator{cluster: t.cluster}).operate("keys", "publish") // without them no proof holds
	return t.write("keys.json", text)
}

func (t trade) holds(proof, keys string) bool {
	_, err := command(t.ctx, t.cluster.program, "receipt", "verify", "--keys", keys, proof)
	return err == nil
}

// sell has requests paid by commands that are killed. The payer then loses its store, and the shop spends a coin that has a proof.
func (t trade) sell() {
	var paid walletReply
	for i := range 5 {
		request := t.shop.do("request", fmt.Sprint("sale-", i), "70").URI
		paid = t.payer.insist("pay", request, "--yes")
		again, taken, takenAgain := t.payer.do("pay", request, "--yes"), t.shop.do("receive", paid.Receipt), t.shop.do("receive", paid.Receipt)
		t.claim(paid.code == 0 && again.ID == paid.ID && taken.code == 0 && takenAgain.code != 0,
			"a request that was paid twice gave %.8s and %.8s, and taking its receipt twice exited with %d and %d", paid.ID, again.ID, taken.code, takenAgain.code)
	}
	restore := t.cluster.tool(t.ctx, "wallet", "restore", "--no-passphrase", "--wallet", t.payer.file, "--mirror", t.payer.file+".mirror")
	restore.Dir, restore.Stdin = t.cluster.dir, strings.NewReader(t.payer.phrase+"\n")
	removeErr := os.Remove(filepath.Join(t.cluster.dir, t.payer.file))
	said, err := restore.CombinedOutput()
	t.claim(errors.Join(removeErr, err) == nil, "a lost store was restored from its mirror: %.120s", bytes.TrimSpace(said))
	t.wantPaid(5 * 70)

	proof := t.want(t.payer.do("prove", paid.Receipt), 0, "proving a sale").Proof
	t.want(t.shop.insist("pay", t.payer.address, "350", "--idempotency-key", "takings"), 0, "spending the takings")
	shown, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(proof, "kesr2"))
	change := output{value: deposit - 5*70, owner: new(owner)}.appendTo(nil)
	t.claim(t.holds(proof, t.keys()) && !bytes.Contains(shown, change), "the proof held after its coin was spent, and did not show the change")
}

func (t trade) payAList() {
	list := func(lastAmount string) string {
		return t.write("wages.csv", fmt.Appendf(nil, "address,amount,reference\n%[1]s,10,=1+1\n%[1]s,20,second\n%[1]s,%s,third\n", t.shop.address, lastAmount))
	}
	key := []string{"--idempotency-key", "wages"}
	t.want(t.payer.do(append([]string{"pay-list", list("thirty")}, key...)...), notPaid, "a list with a bad line")
	t.want(t.payer.do(append([]string{"pay-list", list(fmt.Sprint(deposit))}, key...)...), notPaid, "a list of more than the wallet has")
	t.wantPaid(0)
	for range 2 {
		t.want(t.payer.insist(append([]string{"pay-list", list("30")}, key...)...), 0, "a sound list")
	}
	outcomes, _ := os.ReadFile(list("30") + ".paid.csv") // without it the shop gets nothing
	for _, field := range strings.FieldsFunc(string(outcomes), func(r rune) bool { return strings.ContainsRune(",\"\r\n", r) }) {
		if strings.HasPrefix(field, "kesr") {
			t.shop.do("receive", field)
		}
	}
	t.want(t.payer.do(append([]string{"pay-list", list("31")}, key...)...), conflicting, "the list after an edit")
	t.wantPaid(60)
	statement, _ := t.cluster.tool(t.ctx, "wallet", "statement", "--csv", "--wallet", filepath.Join(t.cluster.dir, t.payer.file)).Output()
	t.claim(bytes.Contains(statement, []byte("'=1+1")), "a formula stayed text in the statement")
}

func (t trade) reportOn(treasury purse) {
	t.want(treasury.run("issuer", "report"), 0, "the issuer's report")
	t.want(t.payer.run("issuer", "report"), notPaid, "the report of a wallet that knows no order")
	order := filepath.Join(t.cluster.dir, "order.json")
	t.want(treasury.run("mint", "5", "--order", order), 0, "preparing an order")
	signer := t.write("signer", fmt.Appendf(nil, "#!/bin/sh\nwhile read message; do echo %x; done\n", bytes.Repeat([]byte{1}, 64)))
	holders, err := t.cluster.issuer()
	before, readErr := os.ReadFile(order)
	if err := errors.Join(err, readErr, os.Chmod(signer, 0o700)); err != nil {
		t.claim(false, "%v", err)
		return
	}
	_, refusal := command(t.ctx, t.cluster.program, "issuer", "sign", order, "--yes", "--signer", signer, "--public-key", hex.EncodeToString(publicKey(holders.signers[0])))
	after, _ := os.ReadFile(order)
	t.claim(refusal != nil && bytes.Equal(before, after), "a signer's bad signatures were not saved: %.400v", refusal)
}

// deliver tries the service's tokens. It then has it post a receipt to a host that fails and redirects at first, and kills it meanwhile.
func (t trade) deliver() {
	l := t.cluster
	ctx, stop := context.WithCancel(t.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var posts, strays atomic.Int32
	listed, unlisted := "http://"+l.subnet+"201:7300", "http://"+l.subnet+"202:7300"
	for url, handle := range map[string]http.HandlerFunc{
		unlisted: func(http.ResponseWriter, *http.Request) { strays.Add(1) },
		listed: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Location", unlisted)
			w.WriteHeader([]int{http.StatusInternalServerError, http.StatusTemporaryRedirect, http.StatusOK}[min(posts.Add(1), 3)-1])
		},
	} {
		server := &http.Server{Addr: strings.TrimPrefix(url, "http://"), Handler: handle}
		context.AfterFunc(ctx, func() { server.Close() })
		running.Go(func() { _ = server.ListenAndServe() }) // if it cannot listen, nothing is posted
	}
	tokens := map[string]string{}
	for _, role := range []string{"pay", "read"} {
		tokens[role] = t.payer.do("grant", role, role).Token
	}
	as := func(role string) *bank {
		return &bank{stage: t.stage, address: l.subnet + "200:7300", token: tokens[role], http: new(http.Client)}
	}
	serve := []string{"wallet", "serve", "--cluster", l.file, "--wallet", filepath.Join(l.dir, t.payer.file),
		"--listen", as("").address, "--deliver-to", t.write("hosts", []byte(listed+" token\n"))}
	first, kill := context.WithCancel(ctx)
	defer kill()
	running.Go(func() {
		_ = l.tool(first, serve...).Run() // it is killed
		_ = l.tool(ctx, serve...).Run()
	})
	pay := func(role, key, url string) int {
		_, code := as(role).call("Pay", fields{"owner": "default", "key": key, "request": t.shop.do("request", key, "5", "--receipt-url", url).URI})
		return code
	}
	codes := []int{pay("", "a", listed), pay("read", "b", listed), pay("pay", "c", unlisted), pay("pay", "d", listed)}
	kill()
	for deadline := now() + doubtLimit; posts.Load() < 3 && now() < deadline && sleep(ctx, time.Second); {
	}
	t.payer.do("revoke", "pay")
	codes = append(codes, pay("pay", "e", listed))
	t.claim(slices.Equal(codes, []int{401, 403, 200, 200, 401}), "with no token, a reader's, a payer's twice and a revoked one, Pay gave %v", codes)
	t.claim(posts.Load() >= 3 && strays.Load() == 0, "a receipt was posted %d times to its host, which took the third, and %d went elsewhere", posts.Load(), strays.Load())
}

// loseASale makes a sale after the backup has stopped, and restores the cluster from that backup alone.
func (t trade) loseASale(disaster restorer) error {
	request := t.shop.do("request", "sale", "70").URI
	paid := t.want(t.payer.do("pay", request, "--yes", "--idempotency-key", "sale"), 0, "a sale")
	t.shop.do("receive", paid.Receipt)
	proof, oldKeys := t.payer.do("prove", paid.Receipt).Proof, t.keys()
	t.claim(t.holds(proof, oldKeys), "its proof held")
	t.wantPaid(70)
	err := t.cluster.await(recoveryLimit, func(s *status) bool { return s.Level == "degraded" && s.mentions("backup") })
	t.claim(err == nil, "the status was degraded once the backup was silent: %v", err)

	t.cluster.kill(t.cluster.at(sites))
	if err := disaster.build(sites); err != nil {
		return err
	}
	if err := disaster.found(); err != nil {
		return err
	}
	for _, w := range []purse{t.payer, t.shop} {
		r := w.insist("recheck", "--since", "1h")
		t.claim(len(r.Recheck) == 1, "the recheck of %s gave %.200s", w.file, r.text)
	}
	t.claim(!t.shop.do("request", "sale").Paid, "the request was unpaid again")
	t.want(t.payer.do("pay", request, "--yes", "--idempotency-key", "sale"), notPaid, "the lost sale under its old key")
	t.wantPaid(0)

	// The new cluster has new keys, so the span is put to the test by giving it to the old ones.
	var old, fresh map[string]any
	oldText, readErr := os.ReadFile(oldKeys)
	freshText, againErr := os.ReadFile(t.keys())
	if err := errors.Join(readErr, againErr, json.Unmarshal(oldText, &old), json.Unmarshal(freshText, &fresh)); err != nil {
		return err
	}
	old["restores"] = fresh["restores"]
	mixed, _ := json.Marshal(old)
	t.claim(!t.holds(proof, t.keys()) && !t.holds(proof, t.write("mixed.json", mixed)), "the lost sale's proof no longer held")
	return nil
}
