package service

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"time"
)

// rereadInterval is how long a certificate is served before its files are read again.
const rereadInterval = time.Second

// LoadTLS serves the certificate and key that two files have, also after those are renewed.
// While the files are no pair, as in the midst of a renewal, it serves the last that were.
func LoadTLS(certificatePath, keyPath string, log *slog.Logger) (*tls.Config, error) {
	first, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	served, read, failing := &first, time.Now(), false
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > rereadInterval {
			pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
			if err == nil {
				served = &pair
			} else if !failing {
				log.Warn("the files of --tls-cert and --tls-key cannot be used, so the last good pair is served", "error", err)
			}
			read, failing = time.Now(), err != nil
		}
		return served, nil
	}}, nil
}
