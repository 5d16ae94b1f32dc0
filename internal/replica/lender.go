package replica

import "kestrel.example/kestrel/internal/replica/directory"

// Lender returns the replica's files and log, as a backup sees them.
func (r *Replica) Lender() directory.Lender { return directory.Lender{Directory: r.files} }
