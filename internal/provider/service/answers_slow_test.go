//go:build long || tooling

package service

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestARenewedCertificateIsServedWithoutARestart(t *testing.T) {
	certificatePath, keyPath, roots := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key"), x509.NewCertPool()
	renew := func(serial int64) (writeKey func()) {
		key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		model := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
		der := must(x509.CreateCertificate(rand.Reader, model, model, key.Public(), key))
		roots.AddCert(must(x509.ParseCertificate(der)))
		must(0, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
		return func() {
			must(0, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}), 0o600))
		}
	}
	renew(1)()
	b := openBank(t, must(LoadTLS(certificatePath, keyPath, slog.New(slog.DiscardHandler))))
	wantSerial := func(want int64) {
		t.Helper()
		time.Sleep(rereadInterval + time.Millisecond)
		conn := must((&tls.Dialer{Config: &tls.Config{RootCAs: roots}}).DialContext(context.Background(), "tcp", b.address)).(*tls.Conn)
		defer conn.Close()
		if got := conn.ConnectionState().PeerCertificates[0].SerialNumber.Int64(); got != want {
			t.Errorf("it serves certificate %d, and not %d", got, want)
		}
	}
	writeKey := renew(2)
	wantSerial(1)
	writeKey()
	wantSerial(2)
}
