package gateway

import (
	"reflect"
	"testing"
	"unsafe"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// A worker that is asked only questions closes no batch of payments, so it must check its keys itself.
func TestAWorkerWhoseKeysHaveChangedAsksNothing(t *testing.T) {
	r := newRig(t)
	p := r.payment()
	for name, q := range map[string]request{
		"a look-up":  coinQuestions{[]money.Coin{p.Coin(money.ID{}, 0)}, newAnswers[api.CoinState](1)},
		"a question": outcomeQuestions{[]money.Ref{p.Ref()}, newAnswers[api.Reason](1)},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if cause := recover(); cause != guard.ErrChanged {
					t.Errorf("the worker stopped with %v", cause)
				}
			}()
			w := r.newWorker()
			for _, hasher := range []reflect.Value{reflect.ValueOf(w.hasher), reflect.ValueOf(w.checker).Elem().FieldByName("hasher")} {
				cipher := hasher.Elem().FieldByName("tag").Elem()
				roundKeys := cipher.FieldByName("rounds").Addr()
				if library := cipher.FieldByName("library"); !library.IsNil() {
					roundKeys = library.Elem()
				}
				*(*byte)(unsafe.Add(roundKeys.UnsafePointer(), 40)) ^= 1
			}
			q.start(w, &intake.Job{To: 1})
		})
	}
}
