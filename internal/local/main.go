package local

import (
	"io"
	"os"
)

// childVariable is set in the environment of a process that is to be a node.
const childVariable = "KESTREL_LOCAL_NODE"

var mainCalled bool

// Main returns at once, unless [Start] ran this program to be a node or an operator's
// command. Then its arguments are those of `kestrel`, and Main hands it over to kestrel,
// which is the product's own main function, and never returns.
func Main(kestrel func()) {
	mainCalled = true
	if os.Getenv(childVariable) == "" {
		return
	}
	go func() {
		// Only the parent holds the other end, so this returns when the parent dies.
		io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	kestrel()
	os.Exit(0)
}
