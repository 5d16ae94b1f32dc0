//go:build long || tooling

package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/client"
)

// The credential is revoked just after one client has started, and while another does. The home site is the last to learn of it.
func TestACallerThatHasJustBeenRevokedIsToldSo(t *testing.T) {
	sites, config := startFakeCluster()
	defer sites.stop()
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, site := range sites[1:] {
		site.denies.Store(true)
	}
	if _, err := client.Dial(t.Context(), config); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("Dial returned %v", err)
	}
	sites[0].denies.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := c.Submit(ctx, make([]byte, 100)); connect.CodeOf(err) != connect.CodePermissionDenied || strings.Contains(err.Error(), "no site has answered") {
		t.Errorf("Submit returned %v", err)
	}
}
