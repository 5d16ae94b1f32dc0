package wallet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// strictJSON refuses a field that it does not know, which may be a misspelt key or amount, a whole number that is written with decimals,
// and null for an amount whose absence means all of it. It writes every field.
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (strictJSON) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message.(proto.Message))
}

// mayHaveDecimals spares most calls a second reading.
var mayHaveDecimals = regexp.MustCompile(`\.\d|\\u00[23]`).Match

func (strictJSON) Unmarshal(text []byte, into any) error {
	text, message := bytes.TrimPrefix(text, []byte("\ufeff")), into.(proto.Message)
	if err := protojson.Unmarshal(text, message); err != nil {
		return fmt.Errorf("%.200s", err) // it may quote the whole request
	}
	if !bytes.Contains(text, []byte("null")) && (!bytes.ContainsAny(text, `.\`) || !mayHaveDecimals(text)) {
		return nil
	}
	var object map[string]any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&object); err != nil {
		return err
	}
	return checkAmounts(object, message.ProtoReflect().Descriptor())
}

// checkAmounts refuses such amounts as "25.00" and "1.000", which protobuf's JSON takes for 25 and 1.
func checkAmounts(object map[string]any, message protoreflect.MessageDescriptor) error {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		value, given := object[field.JSONName()]
		if !given {
			value, given = object[field.TextName()]
		}
		if given && value == nil && field.Kind() == protoreflect.Uint64Kind && field.HasOptionalKeyword() { // JavaScript writes NaN so
			return fmt.Errorf("%q is null: give whole minor units, or leave it out", field.JSONName())
		}
		values, isList := value.([]any)
		if !isList {
			values = []any{value}
		}
		for place, value := range values {
			var err error
			if inner, ok := value.(map[string]any); ok {
				err = checkAmounts(inner, field.Message())
			} else if field.Kind() == protoreflect.Uint64Kind && strings.Contains(fmt.Sprint(value), ".") {
				err = fmt.Errorf("%q is %.40s: give whole minor units, with no point", field.JSONName(), value)
			}
			if err != nil && isList {
				return fmt.Errorf("item %d of %q: %w", place+1, field.JSONName(), err)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}
