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
// and null for a field whose absence is a choice. It writes every field.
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
	return checkValues(object, message.ProtoReflect().Descriptor())
}

// absenceIsAChoice reports whether a call that lacks a field goes ahead, and does something else with money or keys. Protobuf's JSON takes
// null for absence, but programs also write it for a setting that they failed to read, and JavaScript for NaN. Elsewhere null stays allowed:
// encoders write it for a time that is not set, and people for no reference or no cursor.
func absenceIsAChoice(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.BoolKind || field.HasOptionalKeyword() || field.Name() == "captured" || field.Name() == "valid_seconds"
}

// checkValues refuses those nulls, and such amounts as "25.00" and "1.000", which protobuf's JSON takes for 25 and 1.
func checkValues(object map[string]any, message protoreflect.MessageDescriptor) error {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		value, given := object[field.JSONName()]
		if !given {
			value, given = object[field.TextName()]
		}
		if given && value == nil && absenceIsAChoice(field) {
			return fmt.Errorf("%q is null: give it a value, or leave it out", field.JSONName())
		}
		values, isList := value.([]any)
		if !isList {
			values = []any{value}
		}
		for place, value := range values {
			var err error
			if inner, ok := value.(map[string]any); ok {
				err = checkValues(inner, field.Message())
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
