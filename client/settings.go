package client

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"kestrel.example/kestrel/money"
)

// LoadConfig reads the three files that an operator hands to a provider: the
// cluster file, the ca.pem beside it, and the provider's credential. Set the
// result's Home to the nearest site.
func LoadConfig(clusterPath, credentialPath string) (Config, error) {
	text, err := os.ReadFile(clusterPath)
	if err != nil {
		return Config{}, fmt.Errorf("reading the cluster file: %w", err)
	}
	var file struct {
		Genesis struct {
			Network money.Network `toml:"network"`
		} `toml:"genesis"`
		Nodes map[string]struct {
			Host    string `toml:"host"`
			APIPort int    `toml:"api_port"`
		} `toml:"nodes"`
	}
	if err := toml.Unmarshal(text, &file); err != nil {
		return Config{}, fmt.Errorf("%s: %w", clusterPath, err)
	}
	validators := make(map[string][]string)
	for _, name := range slices.Sorted(maps.Keys(file.Nodes)) { // each is ROLE-NUMBER-SITE
		if node := file.Nodes[name]; node.APIPort != 0 {
			site := name[strings.LastIndex(name, "-")+1:]
			validators[site] = append(validators[site], net.JoinHostPort(node.Host, strconv.Itoa(node.APIPort)))
		}
	}
	if len(validators) == 0 {
		return Config{}, fmt.Errorf("%s lists no validator: use the cluster file that the operator handed over", clusterPath)
	}
	config := Config{Network: file.Genesis.Network}
	for _, site := range slices.Sorted(maps.Keys(validators)) {
		config.Sites = append(config.Sites, Site{Name: site, Validators: validators[site]})
	}
	config.TLS, err = LoadTLS(credentialPath, filepath.Join(filepath.Dir(clusterPath), "ca.pem"))
	return config, err
}
