package gateway

import "kestrel.example/kestrel/internal/validator/audit"

// An endlessAudit is a core whose audits never end.
type endlessAudit struct{ *fakeCore }

func (endlessAudit) Audit(func(audit.Result, error)) {}
