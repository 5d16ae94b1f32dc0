package wallet

import (
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	_ "embed"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// A recovery phrase is a mnemonic of BIP 39. Its words, of 11 bits each, spell
// 32 random bytes and then the first byte of their SHA-256.
const (
	// PhraseWords is how many words a recovery phrase has.
	PhraseWords  = 24
	wordBits     = 11
	entropyBytes = 32
)

// englishWords is the specification's list, which is in alphabetical order.
//
//go:embed english.txt
var englishWords string

// NewPhrase returns a new recovery phrase.
func NewPhrase() string {
	entropy := make([]byte, entropyBytes)
	rand.Read(entropy)
	return phraseOf(entropy)
}

func phraseOf(entropy []byte) string {
	checksum := sha256.Sum256(entropy)
	bits := new(big.Int).SetBytes(slices.Concat(entropy, checksum[:1]))
	list, words := strings.Fields(englishWords), make([]string, PhraseWords)
	for i := range slices.Backward(words) {
		words[i] = list[bits.Uint64()%(1<<wordBits)]
		bits.Rsh(bits, wordBits)
	}
	return strings.Join(words, " ")
}

// seedOf checks a phrase, and returns its seed. Its errors never quote a word of the secret.
func seedOf(phrase string) (seed, error) {
	list, words := strings.Fields(englishWords), strings.FieldsFunc(strings.ToLower(phrase), isInvisible)
	if len(words) != PhraseWords {
		return nil, fmt.Errorf("that is not a recovery phrase: it has %d words, and needs %d", len(words), PhraseWords)
	}
	bits := new(big.Int)
	for i, word := range words {
		index, found := slices.BinarySearch(list, word)
		if !found {
			return nil, fmt.Errorf("that is not a recovery phrase: check the spelling of word %d", i+1)
		}
		bits.Lsh(bits, wordBits).Add(bits, big.NewInt(int64(index)))
	}
	entropy := bits.FillBytes(make([]byte, entropyBytes+1))[:entropyBytes]
	phrase = strings.Join(words, " ")
	if phraseOf(entropy) != phrase {
		return nil, fmt.Errorf("that is not a recovery phrase: check each of the %d words, and their order", PhraseWords)
	}
	return stretch(phrase, ""), nil
}

// stretch is BIP 39's step from a phrase to a seed. A wallet's BIP 39 passphrase is always empty.
func stretch(phrase, passphrase string) seed {
	const rounds = 2048
	return must(pbkdf2.Key(sha512.New, phrase, []byte("mnemonic"+passphrase), rounds, sha512.Size))
}
