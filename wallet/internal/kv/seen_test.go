package kv

import (
	"os"
	"os/user"
	"path/filepath"
	"testing"
)

var cacheVariables = []string{"XDG_CACHE_HOME", "HOME", "LocalAppData"}

// The tests' stores share their keys, so no run may find the notes of another.
func TestMain(m *testing.M) {
	cache := must(os.MkdirTemp("", "cache"))
	defer os.RemoveAll(cache)
	for _, variable := range cacheVariables {
		must(0, os.Setenv(variable, cache))
	}
	m.Run()
}

func TestAProgramWithNoEnvironmentStillHasACacheDirectory(t *testing.T) {
	want := filepath.Join(must(user.Current()).HomeDir, ".cache")
	for _, variable := range cacheVariables {
		t.Setenv(variable, "")
	}
	if got, err := cacheDir(); got != want {
		t.Errorf("got %q and %v, want %s", got, err, want)
	}
}
