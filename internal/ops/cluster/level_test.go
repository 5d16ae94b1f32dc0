package cluster

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

// The programs of bccdaaf2 refuse a cluster file with any other key, and providers go on running them.
func TestTrapA3TheClusterFileGainsNoKey(t *testing.T) {
	released := strings.Fields(`admin_port admission_window_seconds api_port audit_every_seconds authority_hash coin_key_fingerprint coordinators
		dust_coins_per_day generation genesis host issuer_keys issuer_threshold layout_version leaders log_kept_bytes minted network
		nodes outcome_bucket_seconds outcome_retention_seconds part_bits peak_payments_per_second peer_port placement ranking shaper
		shard_memory_limit_bytes shards tag_key_fingerprint transfer_bytes_per_second tunables version`)
	var visit func(reflect.Type)
	visit = func(of reflect.Type) {
		if of.Kind() == reflect.Map {
			visit(of.Elem())
		}
		for i := 0; of.Kind() == reflect.Struct && i < of.NumField(); i++ {
			if key, _, _ := strings.Cut(of.Field(i).Tag.Get("toml"), ","); of.Field(i).IsExported() && key != "-" {
				if visit(of.Field(i).Type); !slices.Contains(released, key) {
					t.Errorf("%s is new: put it in the map, or in a file of the node's own", of.Field(i).Name)
				}
			}
		}
	}
	visit(reflect.TypeFor[Cluster]())
}
