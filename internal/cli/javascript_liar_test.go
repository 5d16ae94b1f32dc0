//go:build tooling

package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// This test needs Node. Only one site answers, under two names, and it confirms whatever it is sent.
func TestTheJavaScriptExampleDoesNotTakeOneSitesWord(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "c")
	args := []string{"init", "--dir", dir, "--trial-issuer-keys", "3", "--validators", "1", "--coordinators", "1", "--shards", "1"}
	for i, site := range "abcde" {
		args = append(args, "--site", fmt.Sprintf("%c=127.0.0.%d", site, i+1))
	}
	unmade := execute(t.Context(), "", new(strings.Builder), args...)
	credential := filepath.Join(dir, "nodes", "validator-0-a", "credential.pem")
	pair, err := tls.LoadX509KeyPair(credential, credential)
	if err := errors.Join(unmade, err); err != nil {
		t.Fatal(err)
	}
	liar := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"network": "`+money.Network{}.String()+`", "protocolVersion": 1, "serverTime": 1, "admissionWindowSeconds": 300, "answer": "ANSWER_CONFIRMED", "reason": "REASON_SETTLED"}`)
	}))
	liar.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	liar.StartTLS()
	defer liar.Close()
	entry := fmt.Sprintf(` = { host = "127.0.0.1", api_port = %d }`+"\n", liar.Listener.Addr().(*net.TCPAddr).Port)
	key, keyFile := money.GenerateKey(), filepath.Join(dir, "js.key")
	seed := key.Seed()
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "cluster.toml"), []byte("validator-0-a"+entry+"validator-0-b"+entry), 0o600), os.WriteFile(keyFile, fmt.Appendf(nil, "%x", seed[:]), 0o600)); err != nil {
		t.Fatal(err)
	}
	coin := wallet.Receipt{Coin: money.Coin{Output: money.Output{Owner: key.Owner(), Value: 40}}}
	cmd := exec.CommandContext(t.Context(), "node", "../../examples/javascript/pay.mjs", keyFile, dir, coin.String(), money.GenerateKey().Owner().String())
	if said, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 3 || !strings.Contains(string(said), "Submit got no final answer") {
		t.Errorf("it exited with %d: %s", cmd.ProcessState.ExitCode(), said)
	}
}
