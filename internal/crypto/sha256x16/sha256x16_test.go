package sha256x16

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"kestrel.example/kestrel/internal/lab/portable"
)

func TestTheSameWithoutTheVectorUnit(t *testing.T) { portable.Run(t, ".") }

func TestTheSameWithAVX2(t *testing.T) { portable.RunWithAVX2(t, ".") }

// compare hashes messages with and without a key. It uses each hasher twice, so that the lanes hold old bytes.
func compare(t *testing.T, key [32]byte, messages [][]byte) {
	t.Helper()
	for name, h := range map[string]*Hasher{"hash": new(Hasher), "HMAC": NewHMAC(&key)} {
		library := sha256.New()
		if name == "HMAC" {
			library = hmac.New(sha256.New, key[:])
		}
		for _, messages := range [][][]byte{messages, messages[len(messages)/3:]} {
			sums := make([][sha256.Size]byte, len(messages))
			for i, message := range messages {
				head, tail := message[:len(message)*(i%4)/3%(len(message)+1)], message
				if tail = tail[len(head):]; i%3 == 0 {
					head = append(h.Buffer(), head...)
				}
				h.Add(&sums[i], head, tail)
			}
			h.Flush()
			for i, message := range messages {
				library.Reset()
				library.Write(message)
				if want := library.Sum(nil); string(want) != string(sums[i][:]) {
					t.Fatalf("the %s of message %d of %d, which has %d bytes, is %x, want %x", name, i, len(messages), len(message), sums[i], want)
				}
			}
		}
	}
}

func TestEveryLengthInEveryLaneMatchesTheLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for length := range laneBytes + 2*blockBytes {
		var key [32]byte
		source.Read(key[:])
		messages := make([][]byte, Lanes+length%(2*Lanes+1))
		for i := range messages {
			if messages[i] = make([]byte, length); i >= Lanes {
				messages[i] = make([]byte, random.IntN(laneBytes+blockBytes))
			}
			source.Read(messages[i])
		}
		compare(t, key, messages)
	}
}

// Each byte of lengths cuts the next message from the text.
func FuzzHashesMatchTheLibrary(f *testing.F) {
	f.Add([]byte("key"), []byte{0, 1, 18, 19, 21, 22, 189, 190, 255, 7}, []byte("some text"))
	f.Fuzz(func(t *testing.T, key, lengths, text []byte) {
		var messages [][]byte
		for i, length := range lengths[:min(len(lengths), 3*Lanes)] {
			message := make([]byte, 3*int(length)+i%3)
			text = text[copy(message, text):]
			messages = append(messages, message)
		}
		compare(t, [32]byte(append(key, make([]byte, 32)...)), messages)
	})
}

func BenchmarkHMACOfACoin(b *testing.B) {
	h, coin := NewHMAC(new([32]byte)), make([]byte, 76)
	var sums [Lanes][sha256.Size]byte
	for _, together := range []int{1, leastLanes - 1, leastLanes, Lanes} {
		b.Run(fmt.Sprint(together), func(b *testing.B) {
			for i := 0; i < b.N; i += together {
				for lane := range together {
					h.Add(&sums[lane], coin, nil)
				}
				h.Flush()
			}
		})
	}
}
