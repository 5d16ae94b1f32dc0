package world

import (
	"reflect"

	"kestrel.example/kestrel/internal/protocol"
)

// OutcomeTags returns the memory in which a coordinator's store of outcomes keeps their tags, so that a test can
// damage it. The product has no way in for that, so it goes by reflection.
func OutcomeTags(store any) (tags []*protocol.Tag) {
	for _, bucket := range reflect.ValueOf(store).Elem().FieldByName("live").Seq2() {
		for _, list := range []string{"rejected", "confirmed"} {
			for _, page := range bucket.Elem().FieldByName(list).FieldByName("pages").Seq2() {
				for _, name := range page.Seq2() {
					tags = append(tags, (*protocol.Tag)(name.FieldByName("tag").Addr().UnsafePointer()))
				}
			}
		}
	}
	return tags
}
