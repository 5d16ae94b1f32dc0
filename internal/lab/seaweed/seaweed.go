// Package seaweed gives a test a real S3 server: SeaweedFS, on loopback.
package seaweed

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// The server has one bucket and one user.
const (
	Bucket          = "kestrel"
	AccessKeyID     = "kestrel-test"
	SecretAccessKey = "not-a-secret"
)

const (
	host         = "127.0.0.1"
	startTimeout = 2 * time.Minute
)

// Start returns the endpoint of a server that ends with the test. It skips the test if the program is missing.
func Start(t *testing.T) (endpoint string) {
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS is not installed, so nothing was tested against S3: .ci/run installs it where there is micromamba")
	}
	dir := t.TempDir()
	users := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, AccessKeyID, SecretAccessKey)
	check(t, os.WriteFile(filepath.Join(dir, "users.json"), []byte(users), 0o600))
	args := []string{
		"server", "-dir=.", "-ip=" + host, "-ip.bind=" + host, "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=32",
		"-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3", "-s3.config=users.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
	}
	var reserved []net.Listener
	for _, port := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		l, err := net.Listen("tcp", host+":0")
		check(t, err)
		reserved, args = append(reserved, l), append(args, fmt.Sprintf("-%s=%d", port, l.Addr().(*net.TCPAddr).Port))
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	check(t, err)
	defer log.Close()
	server := exec.CommandContext(t.Context(), program, args...)
	server.Dir, server.Env, server.Stdout, server.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, log, log
	for _, l := range reserved {
		l.Close()
	}
	check(t, server.Start())
	t.Cleanup(func() { server.Wait() })

	address := reserved[0].Addr().String()
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKeyID, SecretAccessKey, ""), Region: "us-east-1", MaxRetries: 1})
	check(t, err)
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		if err = client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}); err == nil {
			return "http://" + address
		} else if time.Now().After(deadline) {
			said, _ := os.ReadFile(log.Name())
			t.Fatalf("SeaweedFS has not started: %v\n%s", err, said)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
