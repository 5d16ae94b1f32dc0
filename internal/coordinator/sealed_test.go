package coordinator

import "testing"

func TestVolumesTakeOnlyOneReader(t *testing.T) {
	in := &intake{common: new(common), volumeReads: make([]read, maxReaders*readsPerJob)}
	in.startReads()
	in.startReads()
	in.reads = make([]read, maxReaders*readsPerJob)
	in.startReads()
	if jobs := len(in.out.Work); jobs != maxReaders || len(in.volumeReads) != (maxReaders-1)*readsPerJob || len(in.reads) != readsPerJob {
		t.Errorf("%d jobs leave %d reads of volumes, and %d others", jobs, len(in.volumeReads), len(in.reads))
	}
}
