package client

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

func journalled(nonce uint64) money.Payment {
	output := money.Output{Owner: money.KeyFromSeed(money.Seed{1}).Owner(), Value: 1}
	return money.Payment{Kind: money.Transfer, Nonce: nonce, Inputs: []money.Coin{{Output: output}}, Outputs: []money.Output{output}}
}

// noting notes a payment as sent, and returns a function that notes its results.
func (j *journal) noting(payment []byte) func(Result) uint64 {
	s := &sending{payment: payment, at: time.Now()}
	j.noteSent(s)
	return func(r Result) uint64 { return j.noteResult(s, r) }
}

func confirming(payment []byte) []newLine {
	return []newLine{{kind: lineConfirmed, sending: &sending{payment: payment}}}
}

// claimedIn says of each nonce whether its payment is claimed as confirmed.
func claimedIn(dir string, since time.Time) (confirmed map[uint64]bool, damaged int) {
	confirmed = map[uint64]bool{}
	for claim, err := range ReadJournal(dir, since) {
		var p money.Payment
		if p.Decode(claim.Payment); err != nil {
			damaged++
		} else {
			confirmed[p.Nonce] = confirmed[p.Nonce] || !claim.Unanswered
		}
	}
	return confirmed, damaged
}

func TestTheJournalKeepsWhatARestoreMayNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, settled := t.TempDir(), Result{Reason: api.Reason_REASON_SETTLED}
		old := filepath.Join(dir, "payments-old.journal")
		os.WriteFile(old, nil, 0o600)
		os.Chtimes(old, time.Time{}, time.Now().Add(-JournalKept-time.Minute))
		os.WriteFile(filepath.Join(dir, "payments-torn.journal"), []byte("C 99999999999 !\nC 9"), 0o600)
		j, _ := openJournal(dir)
		defer j.close()
		send := func(nonce uint64) func(Result) uint64 { return j.noting(new(journalled(nonce)).Encode()) }
		send(1)(settled)
		send(2)(Result{Reason: api.Reason_REASON_INPUT_ABSENT})
		send(3)
		send(4)(Result{Reason: api.Reason_REASON_UNAVAILABLE})
		j.noteOutcomes([]money.Ref{new(journalled(4)).Ref()}, []Result{settled})
		late := send(5)
		time.Sleep(2 * unansweredAfter)

		away := dir + ".away" // the disk fails for a while
		os.Rename(dir, away)
		time.Sleep(journalFileSpan)
		late(settled)
		if time.Sleep(time.Second); !errors.Is(j.err(), ErrJournal) {
			t.Errorf("without its disk the journal says %v", j.err())
		}
		os.Rename(away, dir)
		time.Sleep(time.Second)

		got, damaged := claimedIn(dir, time.Time{})
		if _, missing := os.Stat(old); j.err() != nil || missing == nil || damaged != 1 || !maps.Equal(got, map[uint64]bool{1: true, 3: false, 4: true, 5: true}) {
			t.Errorf("the journal has %v and %d damaged lines, says %v, and its old file is: %v", got, damaged, j.err(), missing)
		}
		if got, _ := claimedIn(dir, time.Now().Add(-time.Minute)); len(got) != 1 {
			t.Errorf("the last minute has %v", got)
		}
	})
}

// Bug 575.
func TestAJournalWhoseDiskFailsStillKeepsThePaymentsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, settled := filepath.Join(t.TempDir(), "journal"), Result{Reason: api.Reason_REASON_SETTLED}
		j, _ := openJournal(dir)
		defer j.close()
		os.Rename(dir, dir+".away")
		time.Sleep(journalFileSpan)
		j.noting(new(journalled(1)).Encode())
		j.noting(new(journalled(2)).Encode())(settled)
		time.Sleep(2 * unansweredAfter)
		j.noteOutcomes([]money.Ref{new(journalled(1)).Ref()}, []Result{settled})
		os.Rename(dir+".away", dir)
		time.Sleep(time.Second)
		if got, _ := claimedIn(dir, time.Time{}); !maps.Equal(got, map[uint64]bool{1: true, 2: true}) {
			t.Errorf("the journal has %v", got)
		}
	})
}

// expiringNow returns a payment that a cluster with a right clock could confirm, when this host's clock is ahead by so much.
func expiringNow(nonce uint64, ahead time.Duration) []byte {
	p := journalled(nonce)
	p.Expiry = time.Now().Add(-ahead).Unix()
	return p.Encode()
}

func TestNeitherAnOutageNorAWrongClockRemovesClaims(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"an outage": 0, "a clock that leaps": 60 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, settled := t.TempDir(), Result{Reason: api.Reason_REASON_SETTLED}
				run := func(payment []byte, r Result) {
					j, _ := openJournal(dir)
					name := j.files.file.Name()
					j.noting(payment)(r)
					j.close()
					os.Chtimes(name, time.Time{}, time.Now()) // by the test's clock
				}
				run(expiringNow(1, 0), settled)
				time.Sleep(60 * time.Hour)
				if run(expiringNow(2, ahead), Result{}); ahead != 0 {
					run(expiringNow(3, ahead), settled)
				}
				if got, _ := claimedIn(dir, time.Time{}); !got[1] {
					t.Errorf("the journal has only %v", got)
				}
				run(expiringNow(4, ahead), settled)
				if got, _ := claimedIn(dir, time.Time{}); !got[1] {
					t.Errorf("the last file before the outage has gone as soon as that ended: %v", got)
				}
				time.Sleep(60 * time.Hour)
				run(expiringNow(5, ahead), settled)
				if got, _ := claimedIn(dir, time.Time{}); got[1] || !got[5] {
					t.Errorf("after 60 hours more, the journal has %v", got)
				}
			})
		})
	}
}

func TestAConfirmationIsKeptWithTheUnansweredPaymentsBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		j, _ := openJournal(dir)
		defer j.close()
		j.noting(expiringNow(1, 0))
		j.noting(expiringNow(2, 0))(Result{Reason: api.Reason_REASON_SETTLED})
		synctest.Wait()
		if got, _ := claimedIn(dir, time.Time{}); !maps.Equal(got, map[uint64]bool{1: false, 2: true}) {
			t.Errorf("the journal has %v", got)
		}
	})
}

func TestAPaymentIsClaimedByTheTimeOfItsConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		j, _ := openJournal(dir)
		defer j.close()
		j.noting(new(journalled(1)).Encode())
		time.Sleep(3 * time.Hour)
		err := j.keepOutcomes(t.Context(), []money.Ref{new(journalled(1)).Ref()}, []Result{{Reason: api.Reason_REASON_SETTLED}})
		if got, _ := claimedIn(dir, time.Now().Add(-time.Hour)); err != nil || !got[1] {
			t.Errorf("the last hour has %v, and the error is %v", got, err)
		}
	})
}

// The first client's clock is two hours behind, and it crashes before it has an answer. The second only asks.
func TestAPaymentIsClaimedThoughItsSenderCrashedWithASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, payment := t.TempDir(), expiringNow(1, -2*time.Hour)
		crashed, _ := openJournal(dir)
		defer crashed.close()
		crashed.noting(payment)
		time.Sleep(100 * time.Millisecond)
		j, _ := openJournal(dir)
		defer j.close()
		ref, _ := new(money.Payment).Decode(payment)
		err := j.keepOutcomes(t.Context(), []money.Ref{ref}, []Result{{Reason: api.Reason_REASON_SETTLED}})
		if got, _ := claimedIn(dir, time.Now().Add(time.Hour)); err != nil || !got[1] {
			t.Errorf("the cluster's last hour has %v, and the error is %v", got, err)
		}
	})
}

// A copy with a bad signature has the same ref. The first payment's disk is also replaced while it waits.
func TestTheBytesThatWereConfirmedAreClaimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, settled := t.TempDir(), Result{Reason: api.Reason_REASON_SETTLED}
		j, _ := openJournal(dir)
		defer j.close()
		unclaimed := map[string]bool{}
		send := func(nonce uint64) func(Result) uint64 {
			p := journalled(nonce)
			p.Sign(money.KeyFromSeed(money.Seed{1}))
			answer, forged := j.noting(p.Encode()), p.Encode()
			forged[len(forged)-1] ^= 1
			j.noting(forged)
			time.Sleep(time.Second)
			unclaimed[string(p.Encode())] = true
			return answer
		}
		answer := send(1)
		os.RemoveAll(dir)
		os.Mkdir(dir, 0o700)
		answer(settled)
		send(2)
		err := j.keepOutcomes(t.Context(), []money.Ref{new(journalled(2)).Ref()}, []Result{settled})
		for claim := range ReadJournal(dir, time.Time{}) {
			if !claim.Unanswered {
				delete(unclaimed, string(claim.Payment))
			}
		}
		if err != nil || len(unclaimed) > 0 {
			t.Errorf("%d of the two payments are not claimed, and the error is %v", len(unclaimed), err)
		}
	})
}

func TestAJournalWithABoundKeepsTheNewestAndSaysWhatItLacks(t *testing.T) {
	const maxBytes, payments = 16 << 10, 200
	dir := t.TempDir()
	files := journalFiles{dir: dir, maxBytes: maxBytes}
	defer files.end()
	for nonce := range uint64(payments) {
		payment := new(journalled(nonce)).Encode()
		if err := files.write(confirming(payment)); err != nil {
			t.Fatal(err)
		}
		os.Chtimes(files.file.Name(), time.Time{}, time.Now().Add(time.Duration(nonce)*time.Second-time.Hour))
		files.removeOld(payment)
	}
	confirmed, lacks := claimedIn(dir, time.Time{})
	if confirmed[0] || !confirmed[payments-1] || !confirmed[payments-30] || lacks != 1 {
		t.Errorf("%d of %d are claimed, with %d errors", len(confirmed), payments, lacks)
	}
	if _, lacks := claimedIn(dir, time.Now().Add(-time.Minute)); lacks != 0 {
		t.Error("it lacks payments from after those that were removed")
	}
}
