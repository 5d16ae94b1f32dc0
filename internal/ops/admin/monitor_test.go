//go:build long || tooling

package admin

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAMonitorCanOnlyReadMetricsAndHealth(t *testing.T) {
	port := Port{Cluster: new(cluster.Cluster), Credential: must(authority.Issue(protocol.Map, "map-0-a"))}
	for request, allowed := range map[string]bool{
		"GET /metrics": true, "GET /healthz": true, "GET /readyz": true, "HEAD /readyz": true,
		"GET /status": false, "GET /map": false, "GET /outcome": false, "GET /debug/pprof/heap": false, "GET /backup/log": false, "GET /metrics/../map": false,
		"POST /map/commands": false, "POST /map/founders": false, "PUT /map": false, "POST /vouch": false, "POST /test-payments": false,
	} {
		method, path, _ := strings.Cut(request, " ")
		if port.allows(pki.Identity{Role: protocol.Monitor, Name: "default"}, httptest.NewRequest(method, path, nil)) != allowed {
			t.Errorf("%s should be allowed: %v", request, allowed)
		}
	}
}

// Bug 589. The manual names both of them "default".
func TestAMonitorsConnectionsDisplaceNoOperatorOfItsName(t *testing.T) {
	address := serve(t, true)
	ask := func(conn *tls.Conn) error {
		fmt.Fprint(conn, "HEAD /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
		_, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
		return err
	}
	connect := func(role protocol.Role) *tls.Conn {
		conn := must(tls.Dial("tcp", address, must(authority.Issue(role, "default")).ClientConfigFor(self)))
		t.Cleanup(func() { conn.Close() })
		return must(conn, ask(conn))
	}
	operator := connect(protocol.Operator)
	for range portLimits.Admitted {
		connect(protocol.Monitor)
	}
	if err := ask(operator); err != nil {
		t.Errorf("the operator has lost its connection: %v", err)
	}
}
