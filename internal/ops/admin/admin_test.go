package admin

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const deployDir = "../../../deploy/"

var (
	authority = must(pki.NewAuthority("test"))
	self      = protocol.Node{Role: protocol.Shard, Site: 2}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// serve starts an admin port whose report has every section, and returns its address.
func serve(t *testing.T, ready bool) string {
	report := health.Report{
		Node: self, Ready: ready, Disk: &health.Disk{}, Replica: &health.Replica{State: "leading"}, Coordinator: &health.Coordinator{BadStamps: []health.BadStamp{{Validator: self, Checker: self}}, LacksKeys: []protocol.Node{self}}, Shard: &health.Shard{Coins: 7},
		Validator: &health.Validator{LastAudit: &health.Audit{}, Providers: map[string]health.Provider{"bank": {Shed: 3}}},
		Unreached: []protocol.Node{self}, GroupsInService: []string{"shard-0"}, SitesToSpare: new(2),
		Backups: []health.Backup{{Name: "default"}},
	}
	report.Validator.Waits.Add(90*time.Millisecond, 2)
	report.Stages = []health.StageWaits{{Stage: health.Voting, Peer: "shard-0"}}
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	credential := must(authority.Issue(self.Role, self.String()))
	port := Port{Cluster: new(cluster.Cluster), Credential: credential, Report: func() health.Report { return report }, Log: slog.New(slog.DiscardHandler)}
	go port.Serve(t.Context(), l)
	return l.Addr().String()
}

func get(role protocol.Role, address, path string) (status int, body string) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: must(authority.Issue(role, "caller")).ClientConfigFor(self)}}
	response := must(client.Get("https://" + address + path))
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestOnlyOperatorsAreAnswered(t *testing.T) {
	address := serve(t, true)
	for role := protocol.Validator; role <= protocol.Operator; role++ {
		for _, path := range []string{"/status", "/metrics", "/healthz", "/readyz"} {
			if status, _ := get(role, address, path); (status == http.StatusOK) != (role == protocol.Operator) {
				t.Errorf("%s got %d for %s", role, status, path)
			}
		}
	}
}

func TestNodeThatIsCatchingUpIsHealthyButNotReady(t *testing.T) {
	address := serve(t, false)
	healthy, _ := get(protocol.Operator, address, "/healthz")
	ready, _ := get(protocol.Operator, address, "/readyz")
	if healthy != http.StatusOK || ready != http.StatusServiceUnavailable {
		t.Errorf("got %d and %d", healthy, ready)
	}
}

func TestACallerWithNoCertificateGetsOnlyTheHealthChecks(t *testing.T) {
	address, config := serve(t, false), must(authority.Issue(protocol.Operator, "caller")).ClientConfigFor(self)
	config.Certificates = nil
	client := http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	for request, want := range map[[2]string]int{
		{"GET", "/healthz"}: http.StatusOK, {"HEAD", "/healthz"}: http.StatusOK, {"GET", "/readyz"}: http.StatusServiceUnavailable,
		{"POST", "/healthz"}: http.StatusUnauthorized, {"GET", "/healthz/../status"}: http.StatusUnauthorized, {"GET", "/status"}: http.StatusUnauthorized,
		{"GET", "/metrics"}: http.StatusUnauthorized, {"GET", "/map"}: http.StatusUnauthorized, {"POST", "/vouch"}: http.StatusUnauthorized,
	} {
		response := must(client.Do(must(http.NewRequest(request[0], "https://"+address+request[1], nil))))
		if response.Body.Close(); response.StatusCode != want || !response.Close {
			t.Errorf("%s got %d, and its connection was closed: %t", request, response.StatusCode, response.Close)
		}
	}
}

func TestMetricsCarryTheReport(t *testing.T) {
	_, page := get(protocol.Operator, serve(t, true), "/metrics")
	for _, want := range []string{
		`kestrel_shard_coins{group="shard-0",role="shard",site="c"} 7`,
		`kestrel_replica_leading{group="shard-0",role="shard",site="c"} 1`,
		`kestrel_provider_refused_total{cause="overload",group="shard-0",provider="bank",role="shard",site="c"} 3`,
		`kestrel_wait_seconds_bucket{group="shard-0",role="shard",site="c",le="0.075"} 0`,
		`kestrel_wait_seconds_bucket{group="shard-0",role="shard",site="c",le="2"} 2`,
	} {
		if !strings.Contains(page, want+"\n") {
			t.Errorf("no line %s", want)
		}
	}
}

func matches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func TestRulesAndDashboardUseOnlyMetricsThatExist(t *testing.T) {
	_, page := get(protocol.Operator, serve(t, true), "/metrics")
	exported := slices.Concat(matches(`(?m)^(\w+)`, page), matches(`record: (\S+)`, string(must(os.ReadFile(deployDir+"alerts.yml")))))
	for _, file := range []string{"alerts.yml", "alerts_test.yml", "dashboard.json"} {
		used := matches(`((?:\w+:)?(?:kestrel|process)_[\w:]+)`, string(must(os.ReadFile(deployDir+file))))
		if len(used) == 0 {
			t.Errorf("%s uses no metric", file)
		}
		for _, name := range used {
			if !slices.Contains(exported, name) {
				t.Errorf("%s uses %s, which no node exports", file, name)
			}
		}
	}
}

func TestEveryAlertIsTestedAndExplained(t *testing.T) {
	for _, file := range []string{deployDir + "alerts_test.yml", "../../../docs/operating.md"} {
		text := string(must(os.ReadFile(file)))
		for _, alert := range matches(`alert: (\w+)`, string(must(os.ReadFile(deployDir+"alerts.yml")))) {
			if !strings.Contains(text, alert) {
				t.Errorf("%s does not mention %s", file, alert)
			}
		}
	}
}
