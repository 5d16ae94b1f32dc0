package clustermap

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// The map and its commands are JSON, in which an older release would skip what it does not know, while a newer one acted on it.
// So a later field has a tag, like `json:"checkers,omitzero" level:"1"`, and a type that gains values has a method like [Verb.Level].
// Below that level a newer release refuses a command that has either, or that would put either in the map.
// An older release refuses the same command, because it cannot read all of it.

// laterVerbs gives the level of each verb that came after the base level.
var laterVerbs = map[Verb]release.Level{ExpectIssuer: release.Stamps, UseCoinKey: release.Stamps, Publish: release.Columns, Watch: release.Columns}

// Level returns the level that brought the verb in.
func (v Verb) Level() release.Level { return laterVerbs[v] }

// allows returns an error if a command or a map holds anything that is above the level of m.
func (m *Map) allows(content any) error {
	if needed := levelOf(reflect.ValueOf(content)); needed > m.Topology.Level {
		return fmt.Errorf("that needs level %d, and the cluster is at level %d: finish the upgrade with `kestrel upgrade finalise`", needed, m.Topology.Level)
	}
	return nil
}

// levelOf returns the highest level of any part of a value that is not zero.
func levelOf(v reflect.Value) (level release.Level) {
	if v.IsZero() {
		return release.Base
	}
	if own, has := reflect.TypeAssert[interface{ Level() release.Level }](v); has {
		level = own.Level()
	}
	switch v.Kind() {
	case reflect.Pointer:
		level = max(level, levelOf(v.Elem()))
	case reflect.Slice, reflect.Array, reflect.Map:
		for key, item := range v.Seq2() {
			level = max(level, levelOf(key), levelOf(item))
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() && !v.Field(i).IsZero() {
				level = max(level, levelOfField(field), levelOf(v.Field(i)))
			}
		}
	}
	return level
}

func levelOfField(field reflect.StructField) release.Level {
	tag, tagged := field.Tag.Lookup("level")
	level, err := strconv.ParseUint(tag, 10, 8)
	if tagged && err != nil {
		panic(fmt.Sprintf("clustermap: the level of the field %s is not a number", field.Name))
	}
	return release.Level(level)
}

// decodeStrictly is [json.Unmarshal], but refuses a field that v lacks.
func decodeStrictly(text []byte, v any) error {
	if !json.Valid(text) {
		return errors.New("it is not JSON")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(v)
}

// checkFields returns an error if a command has a field that this program does not know. The nodes' reports may have any.
func checkFields(command []byte) error {
	var known struct {
		Command
		Facts json.RawMessage `json:"facts"`
	}
	if err := decodeStrictly(command, &known); err != nil {
		return fmt.Errorf("this node's release does not know the command (%w): finish the upgrade first", err)
	}
	return nil
}

// decodeKnown fills in a map. The error is [wire.ErrVersion] if that has a format, a level or any content that this program does not know.
func decodeKnown(text []byte, m *Map) error {
	var head struct {
		Format   int
		Topology struct{ Level release.Level }
	}
	if err := json.Unmarshal(text, &head); err != nil {
		return fmt.Errorf("reading the map: %w", err)
	}
	if err := checkKnown(head.Topology.Level); err != nil {
		return err
	}
	if head.Format != format {
		return fmt.Errorf("the map has an %w: run the release that wrote it", wire.ErrVersion)
	}
	if err := decodeStrictly(text, m); err != nil {
		return fmt.Errorf("the map has an %w (%w): run the release that wrote it", wire.ErrVersion, err)
	}
	return nil
}

func checkKnown(level release.Level) error {
	if level > release.Newest {
		return fmt.Errorf("%w: the cluster has been finalised at level %d, and this program works at %s: run the later release", wire.ErrVersion, level, release.Own())
	}
	return nil
}

// ErrTooNew says that a program no longer works at the cluster's level.
var ErrTooNew = errors.New("this program is too new for the cluster")

// CheckLevel returns [ErrTooNew] if the map's level is below those of this program. No map above them can be decoded.
func (m *Map) CheckLevel() error {
	if level := m.Topology.Level; !release.Own().Has(level) {
		return fmt.Errorf("%w: it works at %s, and the map is at level %d: first upgrade to the release of level %d, and finalise that", ErrTooNew, release.Own(), level, level+1)
	}
	return nil
}
