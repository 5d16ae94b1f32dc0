package health

// A LicenceRequest is what a replica shows while it may not found its group. Both fields are hashes, in hexadecimal.
type LicenceRequest struct {
	Ledger string `json:"ledger"`
	// Token is that of one unpacking of the replica's first bundle.
	Token string `json:"token"`
}

func (s *Status) findUnlicensed(reports []Report) {
	var names []string
	for _, r := range reports {
		if r.WantsLicence != nil {
			names = append(names, r.Node.String())
		}
	}
	level := Critical
	if len(s.servingSites()) > 0 {
		level = Degraded
	}
	s.note(level, names, "No licence has been given to %s.", "If this is the first start after `kestrel init` or a restore, run `kestrel licence` where offline/ is. "+
		"Otherwise a first bundle has been installed again, and its replicas can only join three that still have their disks.")
}
