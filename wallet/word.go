package wallet

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
)

// checkedWord returns some bytes as one word, with a checksum that finds damage in copying.
func checkedWord(prefix string, raw []byte) string {
	return prefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(slices.Clip(raw), crc32.ChecksumIEEE(raw)))
}

// parseCheckedWord is the inverse of [checkedWord], or returns nil.
func parseCheckedWord(prefix, word string) []byte {
	raw, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(word, prefix))
	if raw = raw[:max(len(raw)-crc32.Size, 0)]; checkedWord(prefix, raw) != word {
		return nil
	}
	return raw
}
