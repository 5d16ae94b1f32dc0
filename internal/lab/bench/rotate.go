package bench

import (
	"context"
	"fmt"
)

// rotate follows docs/certificates.md. It reports whether the rotation has ended, and the old authority's credentials are refused.
func (s *script) rotate(ctx context.Context, firstIsBack func()) bool {
	failed := func(err error) bool {
		if err != nil && ctx.Err() == nil {
			s.injector.Fail(fmt.Errorf("%s: %w", rotateAuthority, err))
		}
		return err != nil
	}
	refusesOld, err := s.local.KeepOldCredentials()
	if failed(err) {
		return false
	}
	for _, step := range []string{"begin", "reissue", "finish"} {
		s.mark("authority " + step)
		if _, err := s.local.Kestrel(ctx, "authority", step); failed(err) {
			return false
		}
		if _, err := s.local.Kestrel(ctx, "authority", "status", "--wait"); failed(err) || !s.restartSites(ctx, firstIsBack) {
			return false
		}
	}
	return !failed(refusesOld(ctx))
}
