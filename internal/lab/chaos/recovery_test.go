//go:build long || race

package chaos

import "testing"

func TestTheClusterRecoversByItself(t *testing.T) {
	mustPass(t, func(o Options) (Result, error) {
		return runLocal(t.Context(), o, func(s *script) {
			for _, episode := range recoveries {
				episode(s)
				s.awaitHealth()
			}
		})
	})
}
