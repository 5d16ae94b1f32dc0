// Kestrel runs a node, a demonstration cluster, a wallet and the issuer's and
// operator's tools. Start with "kestrel demo".
package main

import "kestrel.example/kestrel/internal/cli"

func main() { cli.Main(cli.Root()) }
