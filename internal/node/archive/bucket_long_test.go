//go:build long

package archive

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/lab/seaweed"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestAThousandOldQuestionsAreAnsweredInTimeFromASlowBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newMemoryBucket()
		took := askOldQuestions(t, service, 8, 200_000, func() {
			service.calls, service.delay = 0, func(int) time.Duration { return 30 * time.Millisecond }
		})
		if t.Logf("they took %s, and %d requests", took, service.calls); took > 2*time.Second {
			t.Error("that is too long")
		}
		time.Sleep(time.Minute) // for any request that no read has needed
	})
}

func TestVolumesLiveInARealS3Service(t *testing.T) {
	options := store.S3Options{Endpoint: seaweed.Start(t), AccessKeyID: seaweed.AccessKeyID, SecretAccessKey: seaweed.SecretAccessKey}
	liveInBucket(t, must(store.OpenBucket("s3://"+seaweed.Bucket+"/one", options)))
	t.Logf("a thousand questions took %s", askOldQuestions(t, must(store.OpenBucket("s3://"+seaweed.Bucket+"/two", options)), 8, 100_000, func() {}))

	r := newBucketRig(t, must(store.OpenBucket("s3://"+seaweed.Bucket+"/three", options)), 1000)
	r.moveNow()
	wrongKeys := options
	wrongKeys.SecretAccessKey = "wrong"
	for name, d := range map[string]*Dir{
		"wrong keys":       NewInBucket(t.Context(), r.FS, "s3://"+seaweed.Bucket+"/three", wrongKeys, r.log),
		"a missing bucket": NewInBucket(t.Context(), r.FS, "s3://missing/three", options, r.log),
	} {
		if must(0, d.Reconcile()); d.watch() == nil || len(d.moved()) != 1 {
			t.Errorf("with %s the watch gives %v, and %d volumes have stubs", name, d.watch(), len(d.moved()))
		}
	}
}

// askOldQuestions puts some outcomes into a volume in a bucket, and returns how long it then takes to answer one job of questions.
func askOldQuestions(t *testing.T, objects store.Bucket, buckets, each int, beforeAsking func()) time.Duration {
	data := must(storage.OpenDir(t.TempDir()))
	defer data.Close()
	d := patientIn(t, data, objects)
	outcomes := must(outcome.Open(d, storage.Checkpoint{}, outcome.Options{BucketSeconds: 10, VolumeBuckets: int64(buckets)}))
	defer outcomes.Close()
	const questions = 1024
	var asked []protocol.Ref
	random := rand.NewChaCha8([32]byte{})
	for number := range buckets {
		refs := make([]protocol.Ref, each)
		for i := range refs {
			refs[i].Expiry = int64(10 * (buckets + number))
			random.Read(refs[i].Tag[:])
			random.Read(refs[i].Tail[:])
		}
		outcomes.PutAll(refs[1:], protocol.Confirmed) // so the first has no outcome
		asked = append(asked, refs[:questions/buckets]...)
	}
	outcomes.SealBefore(int64(30 * buckets))
	for !outcomes.InVolume(asked[0]) {
		save := outcomes.Save()
		must(save.Write(d))
		save.Done()
	}
	must(0, d.moveAll(rate.NewLimiter(rate.Inf, 0)))
	beforeAsking()
	began, answered := time.Now(), 0
	outcomes.ReadAll(asked)(func(i int, f outcome.Finding) {
		if answered++; f.Err != nil || (f.Answer == protocol.Confirmed) == (i%(questions/buckets) == 0) {
			t.Fatalf("question %d gets %+v", i, f)
		}
	})
	if answered != questions || len(d.moved()) != 1 {
		t.Errorf("%d questions are answered, and %d volumes have moved", answered, len(d.moved()))
	}
	return time.Since(began)
}
