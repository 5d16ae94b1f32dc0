package pki

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const year = 365 * 24 * time.Hour

// at runs do under a clock that says some date. A bubble's own starts in 2000.
func at(t *testing.T, date time.Time, do func()) {
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(date))
		do()
	})
}

func made(t *testing.T, date time.Time, maker func(time.Duration) (*Authority, error)) (a *Authority) {
	t.Helper()
	var err error
	if at(t, date, func() { a, err = maker(DefaultLifetime) }); err != nil {
		t.Fatal(err)
	}
	return a
}

func byInit(lifetime time.Duration) (*Authority, error) { return NewAuthorityFor("test", lifetime) }

// byEarlierRelease dates an authority as bccdaaf2 and 1bac1a95 do.
func byEarlierRelease(lifetime time.Duration) (*Authority, error) {
	return newAuthority("test", time.Now().Add(-backdating), lifetime)
}

func wantIssues(t *testing.T, date time.Time, a *Authority) {
	t.Helper()
	var err error
	if at(t, date, func() { _, err = a.Issue(protocol.Operator, "default") }); err != nil {
		t.Error(err)
	}
}

func wantInOrder(t *testing.T, steps ...Trust) {
	t.Helper()
	for i, later := range steps {
		for j, earlier := range steps[:i] {
			if !earlier.Precedes(later) || later.Precedes(earlier) {
				t.Errorf("steps %d and %d are out of order", j, i)
			}
		}
	}
}

var today = time.Date(2031, time.May, 1, 0, 0, 0, 0, time.UTC)

// Bug 2500.
func TestAnAuthorityMadeUnderAClockThatIsAheadCanBeUsed(t *testing.T) {
	first := made(t, today.Add(year), byInit)
	wantIssues(t, today, first)
	for _, old := range []*Authority{first, made(t, today.Add(-year), byEarlierRelease)} {
		steps := []Trust{old.Trust()}
		for _, date := range []time.Time{today.Add(year), today, today} {
			last := steps[len(steps)-1]
			next := made(t, date, last.Successor)
			wantIssues(t, today, next)
			begun := last.Begin(next)
			steps = append(steps, begun, begun.Reissue(), begun.Reissue().Finish())
		}
		wantInOrder(t, steps...)
	}
}

// Bug 2500.
func TestAnAuthorityThatAnEarlierReleaseDatedAheadCanBeReplaced(t *testing.T) {
	old, ahead := made(t, today.Add(-year), byEarlierRelease), made(t, today.Add(year), byEarlierRelease)
	begun := old.Trust().Begin(ahead)
	history := []Trust{old.Trust(), begun, begun.Reissue(), begun.Reissue().Finish()}
	for i := 1; i < len(history); i++ {
		next := made(t, today, history[i].Successor)
		wantIssues(t, today, next)
		replaced := history[i].Begin(next).Reissue().Finish()
		if replaced.Issuing() != next.ID() || len(replaced.Retired()) != 2 {
			t.Errorf("after step %d, %v are trusted and %v retired", i, replaced.Active(), replaced.Retired())
		}
		wantInOrder(t, append(slices.Clip(history[:i+1]), replaced)...)
	}

	next := made(t, today, begun.Successor)
	again := begun.Begin(next)
	if again.Step() != Begun || !slices.Equal(again.Active(), []AuthorityID{old.ID(), next.ID()}) {
		t.Errorf("a second beginning is %s, with %v", again.Step(), again.Active())
	}
	wantInOrder(t, old.Trust(), begun, again, again.Reissue(), again.Reissue().Finish())
}

// Bug 2540.
func TestTwoSuccessorsFromCopiesOfOneTrustAreInOrder(t *testing.T) {
	old := made(t, today.Add(-year), byInit).Trust()
	first, second := old.Begin(made(t, today, old.Successor)), old.Begin(made(t, today.Add(time.Hour), old.Successor))
	wantInOrder(t, old, first, second, second.Reissue(), second.Reissue().Finish())
	wantInOrder(t, old, first, first.Reissue(), first.Reissue().Finish(), second.Reissue().Finish())
}

func TestNoSuccessorIsMadeUnderAClockThatHasBeenReset(t *testing.T) {
	trust := made(t, today, byInit).Trust()
	synctest.Test(t, func(t *testing.T) {
		if next, err := trust.Successor(DefaultLifetime); err == nil {
			t.Errorf("made one that expires at %v", next.Expires())
		}
	})
}
