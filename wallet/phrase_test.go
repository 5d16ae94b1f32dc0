package wallet

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
)

func TestWordListIsThatOfTheSpecification(t *testing.T) {
	const published = "2f5eed53a4727b4bf8880d8f3f199efc90e58503646d9ff8eff3a2ed3b24dbda"
	list := strings.Join(strings.Fields(englishWords), "\n") + "\n" // whatever a checkout did to the ends of lines
	if got := fmt.Sprintf("%x", sha256.Sum256([]byte(list))); got != published {
		t.Errorf("its SHA-256 is %s", got)
	}
}

// These are the vectors of BIP 39 that have 24 words. Their seeds are for the passphrase "TREZOR".
func TestPhrasesAgreeWithTheSpecification(t *testing.T) {
	for _, v := range []struct{ entropy, phrase, seed string }{
		{
			"0000000000000000000000000000000000000000000000000000000000000000",
			"abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon art",
			"bda85446c68413707090a52022edd26a1c9462295029f2e60cd7c4f2bbd3097170af7a4d73245cafa9c3cca8d561a7c3de6f5d4a10be8ed2a5e608d68f92fcc8",
		},
		{
			"7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f",
			"legal winner thank year wave sausage worth useful legal winner thank year wave sausage worth useful legal winner thank year wave sausage worth title",
			"bc09fca1804f7e69da93c2f2028eb238c227f2e9dda30cd63699232578480a4021b146ad717fbb7e451ce9eb835f43620bf5c514db0f8add49f5d121449d3e87",
		},
		{
			"8080808080808080808080808080808080808080808080808080808080808080",
			"letter advice cage absurd amount doctor acoustic avoid letter advice cage absurd amount doctor acoustic avoid letter advice cage absurd amount doctor acoustic bless",
			"c0c519bd0e91a2ed54357d9d1ebef6f5af218a153624cf4f2da911a0ed8f7a09e2ef61af0aca007096df430022f7a2b6fb91661a9589097069720d015e4e982f",
		},
		{
			"ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
			"zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo zoo vote",
			"dd48c104698c30cfe2b6142103248622fb7bb0ff692eebb00089b32d22484e1613912f0a5b694407be899ffd31ed3992c456cdf60f5d4564b8ba3f05a69890ad",
		},
		{
			"3e141609b97933b66a060dcddc71fad1d91677db872031e85f4c015c5e7e8982",
			"dignity pass list indicate nasty swamp pool script soccer toe leaf photo multiply desk host tomato cradle drill spread actor shine dismiss champion exotic",
			"ff7f3184df8696d8bef94b6c03114dbee0ef89ff938712301d27ed8336ca89ef9635da20af07d4175f2bf5f3de130f39c9d9e8dd0472489c19b1a020a940da67",
		},
		{
			"2c85efc7f24ee4573d2b81a6ec66cee209b2dcbd09d8eddc51e0215b0b68e416",
			"clutch control vehicle tonight unusual clog visa ice plunge glimpse recipe series open hour vintage deposit universe tip job dress radar refuse motion taste",
			"fe908f96f46668b2d5b37d82f558c77ed0d69dd0e7e043a5b0511c48c2f1064694a956f86360c93dd04052a8899497ce9e985ebe0c8c52b955e6ae86d4ff4449",
		},
		{
			"4fa1a8bc3e6d80ee1316050e862c1812031493212b7ec3f3bb1b08f168cabeef",
			"exile ask congress lamp submit jacket era scheme attend cousin alcohol catch course end lucky hurt sentence oven short ball bird grab wing top",
			"095ee6f817b4c2cb30a5a797360a81a40ab0f9a4e25ecd672a3f58a0b5ba0687c096a6b14d2c0deb3bdefce4f61d01ae07417d502429352e27695163f7447a8c",
		},
		{
			"15da872c95a13dd738fbf50e427583ad61f18fd99f628c417a61cf8343c90419",
			"beyond stage sleep clip because twist token leaf atom beauty genius food business side grid unable middle armed observe pair crouch tonight away coconut",
			"b15509eaa2d09d3efd3e006ef42151b30367dc6e3aa5e44caba3fe4d3e352e65101fbdb86a96776b91946ff06f8eac594dc6ee1d3e82a42dfe1b40fef6bcc3fd",
		},
	} {
		if got := phraseOf(must(hex.DecodeString(v.entropy))); got != v.phrase {
			t.Errorf("got %q, want %q", got, v.phrase)
		}
		if got := hex.EncodeToString(stretch(v.phrase, "TREZOR")); got != v.seed {
			t.Errorf("%q gives %s", v.phrase, got)
		}
		if !bytes.Equal(must(seedOf(v.phrase)), stretch(v.phrase, "")) {
			t.Errorf("%q is read as another phrase", v.phrase)
		}
	}
}

// A phrase is read as one large number, in which leading zeros are easy to lose.
func TestPhraseMayBeginWithZeros(t *testing.T) {
	for zeros := range 33 {
		entropy := append(make([]byte, zeros), bytes.Repeat([]byte{0x9d}, 32-zeros)...)
		must(seedOf(phraseOf(entropy)))
	}
}

func TestOnlyEightLastWordsEndAPhrase(t *testing.T) {
	accepted := 0
	for _, word := range append(strings.Fields(englishWords), "kestrel") {
		if _, err := seedOf(strings.Repeat("zoo ", 23) + word); err == nil {
			accepted++
		}
	}
	if accepted != 8 { // the last word has three bits of its own, and eight of checksum
		t.Errorf("%d were accepted", accepted)
	}
}
