package coordinator

import (
	"testing"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestVolumesTakeOnlyOneReader(t *testing.T) {
	in := &intake{common: new(common), volumeReads: make([]read, maxReaders*readsPerJob)}
	var err error
	if in.ledger.outcomes, err = outcome.Open(nil, storage.Checkpoint{}, outcome.Options{BucketSeconds: 1}); err != nil {
		t.Fatal(err)
	}
	in.ledger.outcomes.SealBefore(1)
	in.startReads()
	in.startReads()
	in.reads = make([]read, maxReaders*readsPerJob)
	in.startReads()
	if jobs := len(in.out.Work); jobs != maxReaders || len(in.volumeReads) != (maxReaders-1)*readsPerJob || len(in.reads) != readsPerJob {
		t.Errorf("%d jobs leave %d reads of volumes, and %d others", jobs, len(in.volumeReads), len(in.reads))
	}
}
