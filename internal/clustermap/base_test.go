package clustermap

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

// Traps A4 and A7. testdata/base-level.txt lists what the base level has, and never grows once that is released.
func TestEveryNewFieldAndVerbHasALevel(t *testing.T) {
	base, seen := strings.Fields(string(must(os.ReadFile("testdata/base-level.txt")))), map[reflect.Type]bool{reflect.TypeFor[health.Report](): true}
	var visit func(reflect.Type)
	visit = func(of reflect.Type) {
		if seen[of] {
			return
		}
		switch seen[of] = true; of.Kind() {
		case reflect.Map, reflect.Slice, reflect.Array, reflect.Pointer:
			visit(of.Elem())
		case reflect.Struct:
			for i := range of.NumField() {
				if field := of.Field(i); field.IsExported() && field.Tag.Get("json") != "-" {
					name, later := of.Name()+"."+field.Name, levelOfField(field) > release.Base
					if later && !strings.HasSuffix(field.Tag.Get("json"), ",omitzero") || !later && !slices.Contains(base, name) {
						t.Errorf("%s needs omitzero, and a tag with its level", name)
					}
					if !later {
						visit(field.Type)
					}
				}
			}
		}
	}
	visit(reflect.TypeFor[Map]())
	visit(reflect.TypeFor[Command]())
	for _, path := range must(filepath.Glob("*.go")) {
		for _, found := range regexp.MustCompile(`Verb += "([^"]+)"`).FindAllSubmatch(must(os.ReadFile(path)), -1) {
			if verb := Verb(found[1]); verb.Level() == release.Base && !slices.Contains(base, string(verb)) && !strings.HasSuffix(path, "_test.go") {
				t.Errorf("%s needs a row in laterVerbs", verb)
			}
		}
	}
}
