package service

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestABusyStoreHoldsSomeCallsAndTheRestAreRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var room atomic.Bool // for one call
		q, passed := newQueue(func() bool { return !room.Swap(false) }, 4), make(chan int, 4)
		leaving, leave := context.WithCancel(t.Context())
		for i, ctx := range []context.Context{leaving, t.Context(), leaving, t.Context()} {
			go func() {
				if q.await(ctx) {
					passed <- i
				}
			}()
			synctest.Wait()
		}
		if began := time.Now(); q.await(t.Context()) || time.Since(began) > 0 {
			t.Error("a call beyond the bound was not refused at once")
		}
		leave()
		for _, want := range []int{1, 3} {
			if time.Sleep(time.Second); len(passed) > 0 {
				t.Fatalf("call %d passed while the store was busy", <-passed)
			}
			room.Store(true)
			if got := <-passed; got != want {
				t.Errorf("call %d passed, want %d", got, want)
			}
		}
		if len(q.places)+len(q.first) > 0 {
			t.Error("a place was not given back")
		}
	})
}

func TestOnlyACallerWithTooManyRefusalsIsReadSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s server
		eager, other := s.allowanceOf(wallet.Caller{Name: "a"}), s.allowanceOf(wallet.Caller{Name: "b"})
		for range int(eager.refusals.Limit()) {
			eager.refusals.Reserve()
		}
		pause := eager.pause(0)
		if pause < time.Second/2 || pause > time.Second || other.pause(0) > 0 {
			t.Errorf("a second's refusals pause their caller for %v, and another for %v", pause, other.pause(0))
		}
		if time.Sleep(pause + time.Microsecond); eager.pause(0) > 0 {
			t.Error("the pause does not end")
		}
	})
}

func TestACallWithoutItsContentTypeIsToldOfIt(t *testing.T) {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader("{}"))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if typed(nil)(w, r); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "Content-Type: application/json") {
		t.Errorf("it got %d: %s", w.Code, w.Body)
	}
}
