package console

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

var layout = protocol.Layout{Validators: 1, Checkers: 1, Coordinators: 1, Shards: 2}

// A fakeCluster confirms 100 payments a second at each site, and is led from the first site that is up.
type fakeCluster struct {
	mu        sync.Mutex
	down      [protocol.Sites]bool
	clock     time.Time
	validator health.Validator
	jobs      []*clustermap.Job
}

func (f *fakeCluster) StopSite(site protocol.Site) error  { return f.set(site, true) }
func (f *fakeCluster) StartSite(site protocol.Site) error { return f.set(site, false) }

func (f *fakeCluster) AddShard() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.jobs = append(f.jobs, &clustermap.Job{Number: 7, What: "add shard-2", Step: clustermap.Spreading, Progress: "5 steps are left"})
	return nil
}

func (f *fakeCluster) Survey(ctx context.Context, _ time.Duration) (*clustermap.Map, []health.Report, error) {
	reports, m := f.Gather(ctx), clustermap.New(layout, map[protocol.Node]clustermap.Endpoint{})
	for _, n := range layout.AllNodes() {
		m.Nodes[n] = clustermap.Endpoint{Host: "host"}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	m.Jobs = f.jobs
	return m, reports, nil
}

func (*fakeCluster) GatherAt(context.Context, map[protocol.Node]clustermap.Endpoint) []health.Report {
	return nil
}

func (f *fakeCluster) set(site protocol.Site, down bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.down[site] = down
	return nil
}

func (f *fakeCluster) Gather(context.Context) (reports []health.Report) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.clock = f.clock.Add(time.Second)
	f.validator.Confirmed += 100
	f.validator.Waits.Add(90*time.Millisecond, 100)
	validator, led := f.validator, map[string]bool{}
	validator.Checkers = layout.Nodes(protocol.Checker)
	validator.LastAudit = &health.Audit{Number: 4, At: time.Now(), Balanced: true, Unspent: "18446744073709551617", Minted: "18446744073709551618", Redeemed: "1"}
	for _, n := range layout.AllNodes() {
		if f.down[n.Site] {
			continue
		}
		r := health.Report{Node: n, Ready: true, Clock: f.clock, Replica: &health.Replica{State: "following", Witness: true}}
		if group := health.GroupName(n); !led[group] {
			r.Replica.State, led[group] = "leading", true
		}
		switch n.Role {
		case protocol.Validator:
			r.Replica, r.Validator = nil, &validator
		case protocol.Checker:
			r.Replica, r.Checker = nil, new(health.Checker)
		case protocol.Coordinator:
			r.Coordinator = &health.Coordinator{InDoubt: 12, OldestDoubtMS: 85}
		}
		reports = append(reports, r)
	}
	return reports
}

// serve returns the URL of a new console.
func serve(t *testing.T, source Source, controls Controls) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	c := New(source, controls)
	go c.Serve(t.Context(), l)
	return strings.TrimSuffix(c.URL(l), "/")
}

func send(t *testing.T, method, url string, change func(*http.Request)) (status int, body string) {
	t.Helper()
	request, _ := http.NewRequest(method, url, nil)
	if change != nil {
		change(request)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func TestOtherSitesCanNeitherReadNorPress(t *testing.T) {
	cluster := new(fakeCluster)
	url := serve(t, cluster, cluster)
	for name, attack := range map[string]func(*http.Request){
		"a form on another site":        func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") },
		"the same, in an older browser": func(r *http.Request) { r.Header.Set("Origin", "http://evil.example") },
		"a name pointed at loopback":    func(r *http.Request) { r.Host = "evil.example:7400" },
	} {
		if status, _ := send(t, http.MethodPost, url+"/sites/a/stop", attack); status != http.StatusForbidden {
			t.Errorf("%s got %d", name, status)
		}
	}
	if status, _ := send(t, http.MethodGet, url+"/state", func(r *http.Request) { r.Host = "evil.example" }); status != http.StatusForbidden {
		t.Errorf("reading by another name got %d", status)
	}
	send(t, http.MethodGet, url+"/sites/a/stop", nil)
	send(t, http.MethodPost, url+"/sites/b/stop", nil)
	if reports := cluster.Gather(t.Context()); len(reports) != 20 || reports[0].Node.Site != 0 {
		t.Errorf("only site b should be down, and %d nodes are up", len(reports))
	}
}

func TestWithNoControlsAndNoAnswersThePageStillHasAState(t *testing.T) {
	url := serve(t, &fakeCluster{down: [protocol.Sites]bool{true, true, true, true, true}}, nil)
	if status, _ := send(t, http.MethodPost, url+"/sites/a/start", nil); status != http.StatusNotFound {
		t.Errorf("a control got %d", status)
	}
	if _, state := send(t, http.MethodGet, url+"/state", nil); !strings.Contains(state, "No node answers") || !strings.Contains(state, `"controls":false`) {
		t.Errorf("the state is %s", state)
	}
}

func TestHistoryIsBoundedAndIgnoresRestarts(t *testing.T) {
	var h history
	var samples []sample
	cluster := new(fakeCluster)
	for range 2 * maxSamples {
		samples = h.add(time.Now(), cluster.Gather(t.Context()))
	}
	if last := samples[len(samples)-1]; len(samples) != maxSamples || last.Confirmed != 500 || last.P50MS != 87.5 {
		t.Errorf("%d samples, ending in %+v", len(samples), last)
	}
	cluster.validator = health.Validator{}
	if last := h.add(time.Now(), cluster.Gather(t.Context()))[maxSamples-1]; last.Confirmed != 0 || last.P99MS != 0 {
		t.Errorf("after a restart: %+v", last)
	}
}

func TestWhoeverKnowsOnlyThePortCanNeitherReadNorPress(t *testing.T) {
	cluster := new(fakeCluster)
	url, another := serve(t, cluster, cluster), serve(t, new(fakeCluster), nil)
	port := strings.Join(strings.Split(url, "/")[:3], "/")
	for _, base := range []string{port, port + another[strings.LastIndex(another, "/"):]} {
		for path, method := range map[string]string{"/": http.MethodGet, "/state": http.MethodGet, "/sites/a/stop": http.MethodPost} {
			if status, _ := send(t, method, base+path, nil); status != http.StatusForbidden {
				t.Errorf("%s %s got %d", method, base+path, status)
			}
		}
	}
	for _, path := range []string{"", "/", "/state", "/page/console.js"} {
		if status, _ := send(t, http.MethodGet, url+path, nil); status != http.StatusOK {
			t.Errorf("with the secret, %q got %d", path, status)
		}
	}
}
