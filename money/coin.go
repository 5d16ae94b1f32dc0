// Package money defines coins and payments, their canonical bytes and their
// signatures.
//
// A payment has exactly one encoding and one id. The id covers everything but
// the signatures, so nobody can change what a signed payment does, and choosing
// other signers does not make it another payment. Whether a payment is valid
// depends on its bytes, the network and the issuer alone: never on the time,
// on the coins that exist, or on the payments that are checked beside it.
//
// docs/protocol.md gives the same rules to those who write in another language.
package money

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// MaxValue is the most that one coin can be worth, in minor units.
const MaxValue = 1<<56 - 1

// FirstKeyVersion is the version of the coin key with which a network starts.
const FirstKeyVersion = 0

// A Network tells one cluster's money from another's.
type Network [32]byte

// An ID names a payment.
type ID [32]byte

// A Digest is the hash of all of a payment but its network, expiry and signatures.
type Digest [32]byte

// An Output is a coin that a payment is to create.
type Output struct {
	// KeyVersion names the key with which validators hash the coin. New coins
	// take the version that the cluster publishes as current.
	KeyVersion uint8  `json:"key_version"`
	Owner      Owner  `json:"owner"`
	Value      uint64 `json:"value,string"`
}

// A Coin is an output of a payment. The cluster keeps only a hash of it, so its
// owner must keep every field in order to spend it.
type Coin struct {
	Payment ID     `json:"payment"`
	Index   uint16 `json:"index"`
	Output
}

// GenesisAuthority returns the authority coin that a network's first mint spends.
func GenesisAuthority(network Network, issuer Owner) Coin {
	return Coin{
		Payment: hashOf(genesisDomain, network[:]),
		Output:  Output{KeyVersion: FirstKeyVersion, Owner: issuer},
	}
}

// Append appends the coin's canonical bytes to dst.
func (c *Coin) Append(dst []byte) []byte {
	dst = append(dst, c.Payment[:]...)
	dst = binary.BigEndian.AppendUint16(dst, c.Index)
	return c.Output.append(dst)
}

func (o *Output) append(dst []byte) []byte {
	dst = append(dst, o.KeyVersion)
	dst = binary.BigEndian.AppendUint64(dst, o.Value)
	return o.Owner.Append(dst)
}

// DecodeCoin is the inverse of [Coin.Append]. Its error is an [*Error].
func DecodeCoin(raw []byte) (Coin, error) {
	var c Coin
	r := reader{rest: raw}
	r.coin(&c)
	if err := r.end(); err != nil {
		return Coin{}, err
	}
	if c.Value > MaxValue {
		return Coin{}, invalid(BadValue, "the coin is worth more than %d", uint64(MaxValue))
	}
	return c, nil
}

func (n Network) String() string { return hex.EncodeToString(n[:]) }
func (id ID) String() string     { return hex.EncodeToString(id[:]) }
func (d Digest) String() string  { return hex.EncodeToString(d[:]) }

// MarshalText returns n in hexadecimal.
func (n Network) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// MarshalText returns id in hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// MarshalText returns d in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText is the inverse of [Network.MarshalText].
func (n *Network) UnmarshalText(text []byte) error { return unhex(n[:], text, "network id") }

// UnmarshalText is the inverse of [ID.MarshalText].
func (id *ID) UnmarshalText(text []byte) error { return unhex(id[:], text, "payment id") }

// UnmarshalText is the inverse of [Digest.MarshalText].
func (d *Digest) UnmarshalText(text []byte) error { return unhex(d[:], text, "digest") }

// unhex fills dst exactly. Its error leaves the text out, which may be a secret.
func unhex(dst, text []byte, what string) error {
	if len(text) == hex.EncodedLen(len(dst)) {
		if _, err := hex.Decode(dst, text); err == nil {
			return nil
		}
	}
	return fmt.Errorf("a %s is written as %d hexadecimal digits", what, hex.EncodedLen(len(dst)))
}
