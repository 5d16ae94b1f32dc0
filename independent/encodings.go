package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// An encoding is one way to write the messages of a stream. Decoding gives the reasons without their prefix.
type encoding struct {
	contentType string
	encode      func(to []byte, r request) []byte
	decode      func(message []byte) (numbers []uint64, reasons []string, _ error)
	decodeAside func(message []byte) (aside, error)
}

// A request has payments, refs or coins.
type request struct {
	Payments [][]byte `json:"payments,omitempty"`
	Refs     []byte   `json:"refs,omitempty"`
	Coins    []byte   `json:"coins,omitempty"`
	LookUp   uint64   `json:"lookUp,omitempty,string"`
}

// An aside is what a response has besides its answers.
type aside struct {
	TakesRefs, TakesCoins bool
	LookUps               []lookedUp
}

type lookedUp struct {
	LookUp uint64 `json:"lookUp,string"`
	States []string
}

var (
	inJSON     = encoding{"application/connect+json", encodeJSON, decodeJSON, decodeAsideJSON}
	inProtobuf = encoding{"application/connect+proto", encodeProtobuf, decodeProtobuf, decodeAsideProtobuf}
)

func encodeJSON(to []byte, r request) []byte {
	message, _ := json.Marshal(r)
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

func decodeAsideJSON(message []byte) (a aside, err error) {
	err = json.Unmarshal(message, &a)
	return a, err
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

func encodeProtobuf(to []byte, r request) []byte {
	add := func(field byte, b []byte) {
		if len(b) > 0 {
			to = append(binary.AppendUvarint(append(to, field<<3|delimited), uint64(len(b))), b...)
		}
	}
	for _, p := range r.Payments {
		add(1, p)
	}
	add(4, r.Refs)
	if add(10, r.Coins); r.Coins != nil {
		to = binary.AppendUvarint(append(to, 11<<3|varint), r.LookUp)
	}
	return to
}

// eachField visits a message's numbers, those of its packed lists among them, and the bytes of its other fields.
func eachField(message []byte, packed []uint64, visit func(field, number uint64, nested []byte)) (err error) {
	malformed := errors.New("a response is not protobuf of the schema")
	next := func(b *[]byte) uint64 {
		value, size := binary.Uvarint(*b)
		if size <= 0 {
			size, err = len(*b), malformed
		}
		*b = (*b)[size:]
		return value
	}
	for len(message) > 0 {
		switch tag, value := next(&message), next(&message); {
		case tag&7 == varint:
			visit(tag>>3, value, nil)
		case tag&7 != delimited || value > uint64(len(message)):
			return malformed
		case slices.Contains(packed, tag>>3):
			list := message[:value]
			for message = message[value:]; len(list) > 0; {
				visit(tag>>3, next(&list), nil)
			}
		default:
			visit(tag>>3, 0, message[:value])
			message = message[value:]
		}
	}
	return err
}

func decodeProtobuf(message []byte) (numbers []uint64, reasons []string, err error) {
	err = eachField(message, []uint64{1, 2}, func(field, number uint64, _ []byte) {
		switch field {
		case 1:
			numbers = append(numbers, number)
		case 2:
			reasons = append(reasons, reasonName(number))
		}
	})
	return numbers, reasons, err
}

var stateNames = map[uint64]string{1: "COIN_STATE_UNSPENT", 2: "COIN_STATE_ABSENT"}

func decodeAsideProtobuf(message []byte) (a aside, _ error) {
	var nestedErr error
	err := eachField(message, nil, func(field, number uint64, nested []byte) {
		switch field {
		case 5:
			a.TakesRefs = number != 0
		case 11:
			a.TakesCoins = number != 0
		case 12:
			var found lookedUp
			nestedErr = errors.Join(nestedErr, eachField(nested, []uint64{2}, func(field, number uint64, _ []byte) {
				if field == 1 {
					found.LookUp = number
				} else if field == 2 {
					found.States = append(found.States, stateNames[number])
				}
			}))
			a.LookUps = append(a.LookUps, found)
		}
	})
	return a, errors.Join(err, nestedErr)
}
