package kestrel

import (
	"go/ast"
	"testing"
)

func TestEveryPackageSaysWhatItIsFor(t *testing.T) {
	described := map[string]bool{}
	for _, s := range sources(t) {
		described[s.dir] = described[s.dir] || s.Doc != nil || ast.IsGenerated(s.File)
	}
	for dir, has := range described {
		if !has {
			t.Errorf("%s has no package comment", dir)
		}
	}
}
