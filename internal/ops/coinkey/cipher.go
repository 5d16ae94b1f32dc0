package coinkey

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
)

type block = [aes.BlockSize]byte

// A blockCipher is AES-256 for many separate blocks. The library takes
// one at a time, and so spends most of its time on calls and on waiting for each round.
type blockCipher struct {
	rounds  [60]uint32   // the round keys, if the processor has instructions for AES
	library cipher.Block // otherwise
}

func newCipher(key *[32]byte) *blockCipher {
	if !hasAES {
		return newLibraryCipher(key)
	}
	// This is the key expansion of FIPS 197, on words whose first byte is the lowest.
	c := new(blockCipher)
	for i := range c.rounds {
		switch {
		case i < 8:
			c.rounds[i] = binary.LittleEndian.Uint32(key[4*i:])
		case i%8 == 0:
			c.rounds[i] = c.rounds[i-8] ^ substitute(bits.RotateLeft32(c.rounds[i-1], -8)) ^ 1<<(i/8-1)
		case i%8 == 4:
			c.rounds[i] = c.rounds[i-8] ^ substitute(c.rounds[i-1])
		default:
			c.rounds[i] = c.rounds[i-8] ^ c.rounds[i-1]
		}
	}
	return c
}

func newLibraryCipher(key *[32]byte) *blockCipher {
	library, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // 32 bytes is always a good length
	}
	return &blockCipher{library: library}
}

func (c *blockCipher) encrypt(blocks []block) {
	if c.library == nil {
		encryptBlocks(&c.rounds, blocks)
		return
	}
	for i := range blocks {
		c.library.Encrypt(blocks[i][:], blocks[i][:])
	}
}
