package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// An encoding is one way to write the messages of a stream. Decoding gives the reasons without their prefix.
type encoding struct {
	contentType string
	encode      func(to []byte, payments [][]byte) []byte
	decode      func(message []byte) (numbers []uint64, reasons []string, _ error)
}

var (
	inJSON     = encoding{"application/connect+json", encodeJSON, decodeJSON}
	inProtobuf = encoding{"application/connect+proto", encodeProtobuf, decodeProtobuf}
)

func encodeJSON(to []byte, payments [][]byte) []byte {
	message, _ := json.Marshal(map[string][][]byte{"payments": payments})
	return append(to, message...)
}

func decodeJSON(message []byte) (numbers []uint64, reasons []string, _ error) {
	var reply struct {
		Numbers []json.Number
		Reasons []string
	}
	err := json.Unmarshal(message, &reply)
	for _, text := range reply.Numbers {
		number, _ := text.Int64()
		numbers = append(numbers, uint64(number))
	}
	for _, reason := range reply.Reasons {
		reasons = append(reasons, strings.TrimPrefix(reason, "REASON_"))
	}
	return numbers, reasons, err
}

// reasonNames has the schema's reasons, by the hundreds and the rest of their numbers.
var reasonNames = [][]string{
	1: {settled},
	2: {inputAbsent, expired, lostInRestore},
	3: strings.Fields(`300 MALFORMED WRONG_VERSION WRONG_NETWORK TOO_LARGE NO_INPUTS REPEATED_INPUT BAD_VALUE UNBALANCED BAD_AUTHORITY
		MISSING_SIGNATURE UNNEEDED_SIGNATURE BAD_SIGNATURE UNKNOWN_KEY_VERSION BAD_EXPIRY`),
	4: strings.Fields("UNDECIDED TOO_EARLY OVERLOADED RATE_LIMITED UNAVAILABLE SHARD_STALLED SHARD_FULL TOO_OLD_TO_SAY FORMAT_NOT_IN_USE KEY_VERSION_NOT_IN_USE"),
}

func reasonName(number uint64) string {
	if answer, rest := number/100, int(number%100); answer < uint64(len(reasonNames)) && rest < len(reasonNames[answer]) {
		return reasonNames[answer][rest]
	}
	return fmt.Sprint(number)
}

// The wire types of protobuf that a stream's messages have.
const (
	varint    = 0
	delimited = 2
)

func encodeProtobuf(to []byte, payments [][]byte) []byte {
	for _, p := range payments {
		to = append(binary.AppendUvarint(append(to, 1<<3|delimited), uint64(len(p))), p...)
	}
	return to
}

func decodeProtobuf(message []byte) (numbers []uint64, reasons []string, err error) {
	malformed := errors.New("a response is not protobuf of the schema")
	next := func(b *[]byte) uint64 {
		value, size := binary.Uvarint(*b)
		if size <= 0 {
			size, err = len(*b), malformed
		}
		*b = (*b)[size:]
		return value
	}
	note := func(field, value uint64) {
		switch field {
		case 1:
			numbers = append(numbers, value)
		case 2:
			reasons = append(reasons, reasonName(value))
		}
	}
	for len(message) > 0 {
		switch tag, value := next(&message), next(&message); {
		case tag&7 == varint:
			note(tag>>3, value)
		case tag&7 == delimited && value <= uint64(len(message)):
			packed := message[:value]
			for message = message[value:]; len(packed) > 0 && tag>>3 <= 2; {
				note(tag>>3, next(&packed))
			}
		default:
			return nil, nil, malformed
		}
	}
	return numbers, reasons, err
}
