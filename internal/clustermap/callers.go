package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// Credentials lists those of all providers, auditors and operators that the map knows by name, in order of role and name.
// It has forgotten whose a provider's revoked credential was.
func (m *Map) Credentials() []Caller {
	all := slices.Clone(m.Callers)
	for name, provider := range m.Providers {
		for _, serial := range provider.Serials {
			all = append(all, Caller{protocol.Provider, name, serial})
		}
	}
	slices.SortFunc(all, func(a, b Caller) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Serial, b.Serial))
	})
	return all
}

// HasCallersOf reports whether another version admits the same callers, with the same limits.
func (m *Map) HasCallersOf(other *Map) bool {
	return reflect.DeepEqual(other.Providers, m.Providers) && slices.Equal(other.Revoked, m.Revoked) && slices.Equal(other.revokedElsewhere, m.revokedElsewhere)
}

// Holder returns whose credential has a serial. A node's counts if it is in service, awaited, replaced or removed.
func (m *Map) Holder(serial string) (holder Caller, known bool) {
	if node, generation, ofANode := protocol.HolderOf(serial); ofANode {
		now, inMap := m.Nodes[node]
		return NodeCaller(node, generation), wasRemoved(node, m) || inMap && generation <= max(now.Generation, m.Arriving()[node].Generation)
	}
	for _, holder := range m.Credentials() {
		if holder.Serial == serial {
			return holder, true
		}
	}
	return Caller{Serial: serial}, false
}

// list notes an auditor's or an operator's credential. It never replaces an entry, or a thief could hide its own.
func (m *Map) list(holder Caller) error {
	_, _, ofANode := protocol.HolderOf(holder.Serial)
	if ofANode || !slices.Contains([]protocol.Role{protocol.Auditor, protocol.Operator, protocol.Backup, protocol.Monitor}, holder.Role) || !CallerName.MatchString(holder.Name) {
		return errors.New("that is not the credential of an auditor, an operator, a backup or a monitor")
	}
	if listed, known := m.Holder(holder.Serial); known {
		return fmt.Errorf("the map already lists that credential, for %s %q", listed.Role, listed.Name)
	}
	m.Callers = append(m.Callers, holder)
	return nil
}
