package protocol

// CoinKeys identifies the versions of the coin key from 1 on, each by a fingerprint in hexadecimal. So its length is the last version.
type CoinKeys []string

// Shared returns the last version up to which two lists agree.
func (k CoinKeys) Shared(other CoinKeys) (version int) {
	for version < min(len(k), len(other)) && k[version] == other[version] {
		version++
	}
	return version
}

// Covers reports whether k has all of another list's versions.
func (k CoinKeys) Covers(other CoinKeys) bool { return k.Shared(other) == len(other) }
