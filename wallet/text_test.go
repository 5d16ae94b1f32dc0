package wallet_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// pastings returns a text as mail and spreadsheets hand it over.
func pastings(text string) []string {
	return []string{" " + text + " ", text + "\r\n", "\t" + text + "\n\n", "\ufeff" + text, "\u00a0" + text + "\u200b", text[:40] + "\r\n  " + text[40:]}
}

func TestPastedTextReadsLikeCleanText(t *testing.T) {
	r := must(create(t).NewRequest("order 17 & more", 250, time.Now()))
	uri, address, receipt := r.URI(), r.To.String(), newLedger().give(r.To, 1, 5)[0]
	unchecked := regexp.MustCompile(`&check=\w+`).ReplaceAllString(uri, "")
	for _, text := range slices.Concat(pastings(uri), pastings(unchecked),
		[]string{strings.ReplaceAll(uri, "&", "&amp;"), strings.Replace(uri, "kestrel:"+address, "Kestrel:"+strings.ToUpper(address), 1)}) {
		if got, err := wallet.ParseRequest(text); got != r {
			t.Errorf("%q gives %+v, %v", text, got, err)
		}
	}
	for _, text := range append(pastings(address), strings.ToUpper(address)) {
		if got, err := wallet.ParseAddress(text); got != r.To {
			t.Errorf("%q gives %v", text, err)
		}
	}
	for _, text := range pastings(receipt.String()) {
		if got, err := wallet.ParseReceipt(text); got != receipt {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestDamageToARequestIsHarmlessOrRefused(t *testing.T) {
	r := wallet.Request{Network: network, To: stranger, Amount: 250, Reference: "order-17", Expiry: 1_800_000_900, Made: 1_800_000_000}
	uri := r.URI()
	damaged := []string{uri + ".", uri + uri, "<" + uri + ">", `"` + uri + `"`}
	for i := range uri {
		damaged = append(damaged, uri[:i], uri[:i]+uri[i+1:], uri[:i]+"1"+uri[i:], uri[:i]+"3"+uri[i+1:])
	}
	for _, text := range damaged {
		if got, err := wallet.ParseRequest(text); err == nil && got != r {
			t.Errorf("%q is read as %+v", text, got)
		}
	}
}

func TestOneNameGivesOneOwner(t *testing.T) {
	const composed, decomposed = "Jos\u00e9", "Jose\u0301"
	s := create(t).store
	jose := must(s.AddWallet(decomposed + " "))
	wantError(t, errorOf(s.AddWallet(composed)), "already")
	if must(s.Wallet(decomposed)).Address() != jose.Address() || !slices.Contains(must(s.Owners()), composed) {
		t.Errorf("the owners are %+q", must(s.Owners()))
	}
}

func TestOwnersWhoseNamesWereNotNormalisedStayReachable(t *testing.T) {
	const composed, decomposed = "Jos\u00e9", "Jose\u0301"
	w := create(t)
	old := must(w.store.AddWalletExactly(decomposed)).Address()
	s := w.image(t).store
	wantError(t, errorOf(s.AddWallet(composed)), "already")
	if must(s.Wallet(composed)).Address() != old {
		t.Error("the other spelling gives another key")
	}
	twin := must(s.AddWalletExactly(composed)).Address()
	if twin == old || must(s.Wallet(composed)).Address() != twin || must(s.Wallet(decomposed)).Address() != old {
		t.Error("of two owners that look alike, one is hidden")
	}
}
