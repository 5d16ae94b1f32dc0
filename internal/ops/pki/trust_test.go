package pki

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestARetiredAuthorityCountsOnlyForWhatWasStored(t *testing.T) {
	old, _ := NewAuthority("test")
	next, _ := old.Trust().Successor(time.Hour)
	begun := old.Trust().Begin(next)
	steps := []Trust{old.Trust(), begun, begun.Reissue(), begun.Reissue().Finish()}
	for i, want := range []Step{Steady, Begun, Reissued, Steady} {
		read, err := parseTrust(bytes.ReplaceAll(steps[i].PEM(), []byte("\n"), []byte("\r\n")))
		if steps[i] = read; err != nil || read.Step() != want || i > 0 && (!steps[i-1].Precedes(read) || read.Precedes(steps[i-1])) {
			t.Fatalf("step %d reads back out of order, or with %v", i, err)
		}
	}
	signer, _ := old.Issue(protocol.Backup, "default")
	certificate, signature, _ := signer.Sign([]byte("text"))
	finished := steps[3]
	if _, err := finished.Signer([]byte("text"), certificate, signature); err == nil || !slices.Equal(finished.Active(), []AuthorityID{next.ID()}) {
		t.Error("the old authority is still trusted")
	}
	if _, err := finished.WithRetired().Signer([]byte("text"), certificate, signature); err != nil {
		t.Error(err)
	}
	if !old.ID().Issued(signer.Serial) || next.ID().Issued(signer.Serial) {
		t.Errorf("the serial %s does not tell %s from %s", signer.Serial, old.ID(), next.ID())
	}
}

func TestACertificateHasItsAuthoritysDates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, _ := NewAuthorityFor("test", time.Hour)
		time.Sleep(time.Hour - time.Minute)
		late, err := authority.Issue(protocol.Map, "map-0-a")
		if own := authority.pair.Leaf; err != nil || !late.pair.Leaf.NotBefore.Equal(own.NotBefore) || !late.pair.Leaf.NotAfter.Equal(own.NotAfter) {
			t.Fatalf("the dates differ, or %v", err)
		}
		time.Sleep(2 * time.Minute)
		if _, err := authority.Issue(protocol.Operator, "late"); !errors.Is(err, ErrExpired) || !errors.Is(late.CheckExpiry(), ErrExpired) {
			t.Errorf("after the expiry, issuing gives %v and the check %v", err, late.CheckExpiry())
		}
	})
}
