package main

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestHandWrittenPagesExplainEveryField(t *testing.T) {
	for page, names := range map[string][]string{
		"status.md":       fieldNames(reflect.TypeFor[health.Status](), "json"),
		"cluster-file.md": fieldNames(reflect.TypeFor[cluster.Cluster](), "toml"),
	} {
		text, err := os.ReadFile("../../../docs/reference/" + page)
		if err != nil || len(names) == 0 {
			t.Fatalf("%s has %d fields to explain: %v", page, len(names), err)
		}
		for _, name := range names {
			if !strings.Contains(string(text), "`"+name+"`") && !strings.Contains(string(text), "`["+name+"]`") {
				t.Errorf("%s does not explain %s", page, name)
			}
		}
	}
}

// fieldNames lists the names that a tag gives to the fields of a type, at any depth.
func fieldNames(of reflect.Type, tag string) (names []string) {
	switch of.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return fieldNames(of.Elem(), tag)
	case reflect.Struct:
		for field := range of.Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get(tag), ","); name != "" && name != "-" { // which is never written
				names = append(append(names, name), fieldNames(field.Type, tag)...)
			}
		}
	}
	return names
}
