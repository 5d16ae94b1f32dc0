// Kestrel runs a node, a demonstration cluster, a wallet and the issuer's and
// operator's tools. Start with "kestrel demo".
package main

import (
	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
)

func main() {
	local.Main(cli.Kestrel) // for the demo's nodes
	cli.Kestrel()
}
