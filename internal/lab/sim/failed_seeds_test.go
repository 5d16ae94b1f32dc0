//go:build long || race

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
)

// Any change to the code changes what a seed does, so these seeds are now worth no more than any
// others. What keeps each bug from coming back is a story in the package that had it.
func TestSeedsThatOnceFailed(t *testing.T) {
	for bug, seeds := range map[string][]uint64{
		"nobody polled during a swap":            {245, 764, 2179, 2460, 2697, 2827, 2958},
		"a membership was lost in a restart":     {5917},
		"a lost vote cost a round":               {12435},
		"a transfer waited for a dead source":    {20626, 22893, 558343121},
		"a repair was not synced":                {17279},
		"a sound replica gave up its identity":   {14419},
		"a leader offered a damaged log":         {1053324, 1057480},
		"a damaged replica said it was ready":    {1068623},
		"the newest log kept restarting":         {1108892},
		"ready while a bar was being written":    {2025571},
		"a fault struck the healed sites":        {2023718},
		"too few could complain of a leader":     {2713069323, 8083009175},
		"a restarted replica did not poll":       {7986003605, 8087001512, 8083004247, 8083006798, 8081001477},
		"a thin source was never left":           {7980007709},
		"resends kept step with a flapping link": {8083007803},
		"a failed leader was elected again":      {8083010612},
		"the model lost track of damage":         {8082001429},
		"a rejection was called confirmed":       {109976, 1000267, 1046082, 1055738, 1092325},
		"a spent coin was called unspent":        {1002108, 1022912},
		"a wrong replica served an audit":        {1049243, 1098766},
		"a request took a dead detour":           {1006354, 1083040, 1097527, 1099489},
		"a held save waited for no check":        {7050908},
		"a flip spoiled every repeat":            {7010796},
		"a whole log was called forgetful":       {39100674, 220213045357494},
		"a leader pushed a long inherited end":   {39100531},
		"ready before its bar was lifted":        {39102422},
		"a clone took a voter away unnoticed":    {39103397},
		"a report met a flipped bit":             {39103776},
		"a follower repeated old blame":          {39103105},
		"a hopeless candidate kept standing":     {42300798999773, 37339968214326, 112031494975440},
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			for _, seed := range seeds {
				requirePass(t, Run(seed, Options{oneIssuer: true}))
			}
		})
	}
}

// Bug 1540.
func TestCopiesOfLookUpsDoNotSwampABusyShard(t *testing.T) {
	requirePass(t, Run(3014722204, Options{Fault: "each", Whole: true}))
}

// Bug 2063.
func TestTheOperatorVouchesBesideAReplicaThatCannotReadItsPromises(t *testing.T) {
	requirePass(t, Run(3593953575, Options{}))
}

// Bug 6951.
func TestADeafValidatorsLookUpsKeepNoOthersOut(t *testing.T) {
	requirePass(t, Run(1187517307, Options{Level: release.Columns}))
}

func TestSeedsThatOnceFailedByWaiting(t *testing.T) {
	requirePass(t, Run(7200002088, Options{Level: release.Columns}))     // bug 7201
	requirePass(t, Run(7200100107, Options{Fault: "each", Whole: true})) // bug 7202
	requirePass(t, Run(7200003104, Options{Level: release.Columns}))     // bug 7203
}
