package clustermap

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

// The directory says where each provider's service takes receipts from the others'. No node calls those addresses.

// maxReceiptAddresses leaves room for a service's writer and its standbys.
const maxReceiptAddresses = 8

var hostName = regexp.MustCompile(`^[a-zA-Z0-9]([a-zA-Z0-9.-]{0,251}[a-zA-Z0-9])?$`)

// Publish sets where a provider takes receipts. With no addresses it takes none.
func (m *Map) Publish(name string, addresses []string) error {
	if len(addresses) > maxReceiptAddresses {
		return fmt.Errorf("a provider may have up to %d addresses", maxReceiptAddresses)
	}
	for _, address := range addresses {
		host, port, _ := net.SplitHostPort(address)
		ip, notIP := netip.ParseAddr(host)
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || ip.Zone() != "" || notIP != nil && !hostName.MatchString(host) {
			return fmt.Errorf("%.300q is not an address: write HOST:PORT, with no scheme or path", address)
		}
	}
	return m.changeProvider(name, func(p *Provider) { p.Receipts = append([]string(nil), addresses...) })
}
