// Package sha256x16 computes SHA-256 or its HMAC for sixteen short messages side by side,
// one in each lane of the AVX-512 registers.
//
// The results are always those of crypto/sha256. That does the work itself on other
// processors, for long messages, and when too few are waiting to be worth the lanes.
// The time taken depends only on the messages' lengths.
package sha256x16

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"
)

const (
	// Lanes is how many messages are hashed at once.
	Lanes = 16
	// leastLanes is the fewest messages that the lanes hash sooner than the library.
	leastLanes = 4

	blockBytes = sha256.BlockSize
	// laneBytes is the room for a padded message. All lanes take as long as the longest.
	laneBytes = 9 * blockBytes
	// paddingBytes is the least that follows a message: a one bit, and its length.
	paddingBytes = 1 + 8
)

// A word is 32 bits in each lane.
type word = [Lanes]uint32

// A Hasher hashes messages once it has enough of them. Its zero value computes SHA-256, for one goroutine at a time.
type Hasher struct {
	// These three are whole numbers of cache lines, and come first to be aligned.
	lanes    [Lanes][laneBytes]byte
	schedule [16]word
	state    [8]word

	waiting int
	lengths [Lanes]int
	sums    [Lanes]*[sha256.Size]byte

	library hash.Hash
	keyed   *[2][8]word // for an HMAC: the states after its inner and its outer key
}

// NewHMAC returns a hasher that computes HMAC-SHA-256.
func NewHMAC(key *[32]byte) *Hasher {
	h := &Hasher{library: hmac.New(sha256.New, key[:])}
	if !supported {
		return h
	}
	h.keyed = new([2][8]word)
	for i, pad := range []byte{0x36, 0x5c} {
		for lane := range h.lanes {
			block := h.lanes[lane][:blockBytes]
			clear(block[copy(block, key[:]):])
			for j := range block {
				block[j] ^= pad
			}
		}
		h.keyed[i] = initialState
		transpose(&h.schedule, &h.lanes[0][0])
		compress(&h.keyed[i], &h.schedule, &roundConstants, math.MaxUint16)
	}
	return h
}

// Buffer returns an empty slice. A message that is built by appending to it saves the next [Hasher.Add] a copy.
func (h *Hasher) Buffer() []byte { return h.lanes[h.waiting][:0] }

// Add has a message's hash written to sum, by the time that [Hasher.Flush] has returned.
// The message is head and then tail, and is not kept.
func (h *Hasher) Add(sum *[sha256.Size]byte, head, tail []byte) {
	length, lane := len(head)+len(tail), &h.lanes[h.waiting]
	if !supported || length > laneBytes-paddingBytes {
		h.hashAlone(sum, head, tail)
		return
	}
	copy(lane[:], head)
	copy(lane[len(head):], tail)
	h.lengths[h.waiting], h.sums[h.waiting] = length, sum
	if h.waiting++; h.waiting == Lanes {
		h.Flush()
	}
}

// Flush writes the hashes of all the messages that wait.
func (h *Hasher) Flush() {
	if h.waiting >= leastLanes {
		h.hashInLanes()
	} else {
		for lane, sum := range h.sums[:h.waiting] {
			h.hashAlone(sum, h.lanes[lane][:h.lengths[lane]], nil)
		}
	}
	clear(h.sums[:h.waiting])
	h.waiting = 0
}

func (h *Hasher) hashAlone(sum *[sha256.Size]byte, head, tail []byte) {
	if h.library == nil {
		h.library = sha256.New()
	}
	h.library.Reset()
	h.library.Write(head)
	h.library.Write(tail)
	h.library.Sum(sum[:0])
}

func (h *Hasher) hashInLanes() {
	start, before := &initialState, 0
	if h.keyed != nil {
		start, before = &h.keyed[0], blockBytes
	}
	var reaching [laneBytes / blockBytes]uint16 // for each block, the lanes that have it
	for lane, length := range h.lengths[:h.waiting] {
		blocks := (length + paddingBytes + blockBytes - 1) / blockBytes
		padding := h.lanes[lane][length : blocks*blockBytes]
		clear(padding)
		padding[0] = 0x80
		binary.BigEndian.PutUint64(padding[len(padding)-8:], 8*uint64(before+length))
		for block := range blocks {
			reaching[block] |= 1 << lane
		}
	}
	h.state = *start
	for block := 0; block < len(reaching) && reaching[block] != 0; block++ {
		transpose(&h.schedule, &h.lanes[0][block*blockBytes])
		compress(&h.state, &h.schedule, &roundConstants, reaching[block])
	}
	if h.keyed != nil {
		*(*[8]word)(h.schedule[:8]), *(*[8]word)(h.schedule[8:]), h.state = h.state, outerPadding, h.keyed[1]
		compress(&h.state, &h.schedule, &roundConstants, math.MaxUint16)
	}
	for lane, sum := range h.sums[:h.waiting] {
		for i := 0; i < len(h.state); i += 2 {
			binary.BigEndian.PutUint64(sum[4*i:], uint64(h.state[i][lane])<<32|uint64(h.state[i+1][lane]))
		}
	}
}

// The constants of FIPS 180-4.
var (
	initialState = [8]word{
		everyLane(0x6a09e667), everyLane(0xbb67ae85), everyLane(0x3c6ef372), everyLane(0xa54ff53a),
		everyLane(0x510e527f), everyLane(0x9b05688c), everyLane(0x1f83d9ab), everyLane(0x5be0cd19),
	}
	roundConstants = [64]uint32{
		0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
		0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
		0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
		0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
		0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
		0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
		0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
		0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
	}
)

// outerPadding follows the inner hash, in the last block of an HMAC.
var outerPadding = [8]word{0: everyLane(1 << 31), 7: everyLane(8 * (blockBytes + sha256.Size))}

func everyLane(n uint32) (w word) {
	for lane := range w {
		w[lane] = n
	}
	return w
}
