// Command denier stands in for a stolen signer on a test network. It signs the given holds and offers them to one node.
//
//	denier SIGNER_DIR ADDRESS TICKET/IDENTITY/SLOT/ADMITTED ...
package main

import (
	"os"
	"strings"

	"meshlock/e2e/outside/trust/stolen"
	"meshlock/internal/core/trust"
)

func main() {
	key := stolen.KeyIn(os.Args[1])
	var denials []trust.Denial
	for _, text := range os.Args[3:] {
		ticket, machine, _ := strings.Cut(text, "/")
		denials = append(denials, key.Hold(stolen.Number(ticket), stolen.Target(machine)))
	}
	stolen.Offer(os.Args[2], denials...)
}
