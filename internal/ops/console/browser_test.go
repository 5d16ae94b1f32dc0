//go:build tooling

package console

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A browser is one tab of headless Chromium, driven over its DevTools pipe.
type browser struct {
	*testing.T
	commands *os.File
	messages *bufio.Reader
	session  string
	lastID   int
	origin   string
}

type object = map[string]any

func newBrowser(t *testing.T) *browser {
	cmd := exec.Command("chromium", "--headless", "--remote-debugging-pipe", "--user-data-dir="+t.TempDir(),
		"--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync")
	if os.Geteuid() == 0 {
		cmd.Args = append(cmd.Args, "--no-sandbox") // it will not start as root otherwise
	}
	theirCommands, commands, _ := os.Pipe()
	messages, theirMessages, _ := os.Pipe()
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{theirCommands, theirMessages}, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		cmd.Wait()
	})
	messages.SetReadDeadline(time.Now().Add(2 * time.Minute))

	b := &browser{T: t, commands: commands, messages: bufio.NewReader(messages)}
	tab := b.call("Target.createTarget", object{"url": "about:blank"})
	b.session = b.call("Target.attachToTarget", object{"targetId": tab["targetId"], "flatten": true})["sessionId"].(string)
	for _, domain := range []string{"Runtime", "Log", "Network"} {
		b.call(domain+".enable", object{})
	}
	return b
}

// call returns a command's result. Meanwhile any error on the page, or request to another origin, fails the test.
func (b *browser) call(method string, params object) object {
	b.lastID++
	command := object{"id": b.lastID, "method": method, "params": params}
	if b.session != "" {
		command["sessionId"] = b.session
	}
	text, _ := json.Marshal(command)
	b.commands.Write(append(text, 0))
	for {
		text, err := b.messages.ReadBytes(0)
		if err != nil {
			b.Fatalf("%s: %v", method, err)
		}
		var m struct {
			ID     int
			Method string
			Result object
			Params struct{ Request struct{ URL string } }
		}
		json.Unmarshal(text[:len(text)-1], &m)
		switch {
		case m.ID == b.lastID:
			return m.Result
		case m.Method == "Runtime.exceptionThrown", m.Method == "Log.entryAdded",
			m.Method == "Network.requestWillBeSent" && !strings.HasPrefix(m.Params.Request.URL, b.origin):
			b.Errorf("the page did this: %s", text)
		}
	}
}

func (b *browser) open(url string) {
	b.origin = url
	b.call("Page.navigate", object{"url": url})
}

func (b *browser) evaluate(format string, args ...any) any {
	result, _ := b.call("Runtime.evaluate", object{"expression": fmt.Sprintf(format, args...)})["result"].(object)
	return result["value"]
}

// await waits until a visible element's text contains want.
func (b *browser) await(selector, want string) {
	b.Helper()
	var got string
	for range 300 {
		got, _ = b.evaluate(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.textContent).join()`, selector).(string)
		if strings.Contains(got, want) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	b.Fatalf("%s shows %q, and never %q", selector, got, want)
}

func (b *browser) press(site, label string) {
	b.Helper()
	b.await("#site-"+site+" button:enabled", label)
	b.evaluate(`document.querySelector("#site-%s button").click()`, site)
}

func TestPageFollowsTheLossAndReturnOfAMajority(t *testing.T) {
	b, cluster := newBrowser(t), new(fakeCluster)
	b.open(serve(t, cluster, cluster))
	b.await("#summary", "Any two sites can be lost")
	b.await("#rate", "500")
	b.await("#doubt-note", "85 ms")
	b.await("#sums", "18,446,744,073,709,551,617 unspent")
	b.await("#site-a .standing", "leads 3 groups")
	if curves := b.evaluate(`document.querySelectorAll("svg .curve").length`); curves != 5.0 {
		t.Errorf("the plots have %v curves", curves)
	}

	b.press("a", "Take down")
	b.await("#site-b .standing", "leads 3 groups")
	b.press("b", "Take down")
	b.press("c", "Take down")
	b.await("#problems", "No majority")
	b.await("#level", "critical")
	b.press("a", "Bring back")
	b.await("#summary", "the loss of one more site")
}

func TestPageAddsAShardAndShowsTheJob(t *testing.T) {
	b, cluster := newBrowser(t), new(fakeCluster)
	b.open(serve(t, cluster, cluster))
	b.await("#add-shard:enabled", "Add a shard")
	b.evaluate(`document.querySelector("#add-shard").click()`)
	b.await("#jobs", "Job 7: add shard-2. Now spreading: 5 steps are left.")
}

func TestPageOutsideTheDemoHasNoButtons(t *testing.T) {
	b := newBrowser(t)
	b.open(serve(t, new(fakeCluster), nil))
	b.await("#level", "healthy")
	if visible := b.evaluate(`[...document.querySelectorAll("button")].some(e => e.checkVisibility())`); visible != false {
		t.Errorf("a button is visible: %v", visible)
	}
}
