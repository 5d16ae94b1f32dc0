// Package sha256x16 computes SHA-256 or its HMAC for sixteen short messages side by side,
// one in each lane of the AVX-512 registers. Without those it gives them in turn to the instructions for SHA, which spares the library's copying.
//
// The results are always those of crypto/sha256. That does the work itself on other
// processors, and for long messages.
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
	// leastLanes is the fewest messages that the lanes hash sooner than one at a time.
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
	keyed   *[2]start // for an HMAC: the states after its inner and its outer key
}

// A start is the state before a message: in every lane, and as a hash is written.
type start struct {
	lanes  [8]word
	single [sha256.Size]byte
}

func startOf(lanes [8]word) start {
	s := start{lanes: lanes}
	for i, w := range lanes {
		binary.BigEndian.PutUint32(s.single[4*i:], w[0])
	}
	return s
}

var unkeyed = startOf(initialState)

// NewHMAC returns a hasher that computes HMAC-SHA-256.
func NewHMAC(key *[32]byte) *Hasher {
	h := &Hasher{library: hmac.New(sha256.New, key[:])}
	if !hasLanes && !hasSHA {
		return h
	}
	h.keyed = new([2]start)
	for i, pad := range []byte{0x36, 0x5c} {
		for lane := range h.lanes {
			block := h.lanes[lane][:blockBytes]
			clear(block[copy(block, key[:]):])
			for j := range block {
				block[j] ^= pad
			}
		}
		if hasLanes {
			h.state = initialState
			transpose(&h.schedule, &h.lanes[0][0])
			compress(&h.state, &h.schedule, &roundConstants, math.MaxUint16)
			h.keyed[i] = startOf(h.state)
		} else {
			compressSingle(&h.keyed[i].single, &unkeyed.single, &h.lanes[0][0], 1, &roundConstants)
		}
	}
	return h
}

// Buffer returns an empty slice. A message that is built by appending to it saves the next [Hasher.Add] a copy.
func (h *Hasher) Buffer() []byte { return h.lanes[h.waiting][:0] }

// Add has a message's hash written to sum, by the time that [Hasher.Flush] has returned.
// The message is head and then tail, and is not kept.
func (h *Hasher) Add(sum *[sha256.Size]byte, head, tail []byte) {
	length, lane := len(head)+len(tail), &h.lanes[h.waiting]
	if !hasLanes && !hasSHA || length > laneBytes-paddingBytes {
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
	if hasLanes && h.waiting >= leastLanes {
		h.hashInLanes()
	} else if hasSHA {
		h.hashInTurn()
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

// start returns the state before each message, and how many bytes have gone into it.
func (h *Hasher) start() (_ *start, bytes int) {
	if h.keyed != nil {
		return &h.keyed[0], blockBytes
	}
	return &unkeyed, 0
}

// pad ends a lane's message, which follows some bytes that have been hashed.
func (h *Hasher) pad(lane, before, length int) (blocks int) {
	blocks = (length + paddingBytes + blockBytes - 1) / blockBytes
	padding := h.lanes[lane][length : blocks*blockBytes]
	clear(padding)
	padding[0] = 0x80
	binary.BigEndian.PutUint64(padding[len(padding)-8:], 8*uint64(before+length))
	return blocks
}

// hashInTurn takes each step for all the messages before the next, so that the processor can overlap them.
func (h *Hasher) hashInTurn() {
	start, before := h.start()
	var blocks [Lanes]int
	for lane, length := range h.lengths[:h.waiting] {
		blocks[lane] = h.pad(lane, before, length)
	}
	if h.keyed != nil {
		for lane := range h.waiting {
			compressSingle((*[sha256.Size]byte)(h.lanes[lane][:]), &start.single, &h.lanes[lane][0], blocks[lane], &roundConstants)
			blocks[lane] = h.pad(lane, blockBytes, sha256.Size)
		}
		start = &h.keyed[1]
	}
	for lane, sum := range h.sums[:h.waiting] {
		compressSingle(sum, &start.single, &h.lanes[lane][0], blocks[lane], &roundConstants)
	}
}

func (h *Hasher) hashInLanes() {
	start, before := h.start()
	var reaching [laneBytes / blockBytes]uint16 // for each block, the lanes that have it
	for lane, length := range h.lengths[:h.waiting] {
		for block := range h.pad(lane, before, length) {
			reaching[block] |= 1 << lane
		}
	}
	h.state = start.lanes
	for block := 0; block < len(reaching) && reaching[block] != 0; block++ {
		transpose(&h.schedule, &h.lanes[0][block*blockBytes])
		compress(&h.state, &h.schedule, &roundConstants, reaching[block])
	}
	if h.keyed != nil {
		*(*[8]word)(h.schedule[:8]), *(*[8]word)(h.schedule[8:]), h.state = h.state, outerPadding, h.keyed[1].lanes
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
