package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"
)

const raisedAlarm = "raised an alarm"

var (
	alarm = regexp.MustCompile(`(?m)^kestrel_(replica_diverged|replica_outvoted|refused_entries_total|audit_mismatches_total)\S* [1-9].*`)
	crash = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)
)

// watchAlarms wants no replica to differ from its peers, or to refuse an entry. Such a replica repairs itself,
// so a bug that makes it differ would otherwise show in no answer.
func (l *local) watchAlarms() {
	client := l.monitor.connect()
	var seen sync.Map
	for sleep(l.ctx, 3*time.Second) {
		for _, m := range l.at(sites) {
			go func() {
				ctx, cancel := context.WithTimeout(l.ctx, 2*time.Second)
				defer cancel()
				request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+m.address(m.private().AdminPort)+"/metrics", nil)
				response, err := client.Do(request)
				if err != nil {
					return
				}
				defer response.Body.Close()
				text, _ := io.ReadAll(response.Body)
				if line := alarm.Find(text); line != nil {
					if _, again := seen.LoadOrStore(m.group, true); !again {
						l.record.addMishap(fmt.Sprintf("%s %s by %v: %s", m.name, raisedAlarm, now(), line))
					}
				}
			}()
		}
	}
}

// nodeLogs is the directory of the nodes' logs.
type nodeLogs string

// findCrashes looks in the logs, because the exit of a node that is being killed or removed is not judged.
func (dir nodeLogs) findCrashes(record *recorder) {
	paths, _ := filepath.Glob(filepath.Join(string(dir), "*.log"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		if line := crash.Find(text); line != nil {
			record.addMishap(fmt.Sprintf("%s has %q", filepath.Base(path), line))
		}
	}
}

// follow calls found for each line of the members' logs that matches from now on, until ctx ends.
func (dir nodeLogs) follow(ctx context.Context, members []*member, pattern *regexp.Regexp, found func(*member)) {
	read := map[*member]int64{}
	for ok := true; ok; ok = sleep(ctx, 10*time.Millisecond) {
		for _, m := range members {
			path := filepath.Join(string(dir), m.name+".log")
			info, err := os.Stat(path)
			from, known := read[m]
			if err != nil || known && info.Size() == from {
				continue
			}
			if read[m] = info.Size(); known {
				if text, _ := os.ReadFile(path); pattern.Match(text[from:info.Size()]) {
					found(m)
				}
			}
		}
	}
}
