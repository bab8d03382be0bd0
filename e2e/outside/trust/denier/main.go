// Command denier stands in for a stolen signer on a test network. It signs the given single-signer denials and offers them to one node.
//
//	denier SIGNER_DIR ADDRESS EPOCH/ISSUED/IDENTITY/SLOT/ADMITTED ...
package main

import (
	"os"
	"strings"

	"meshlock/e2e/outside/trust/stolen"
	"meshlock/internal/core/trust"
)

func main() {
	key := stolen.KeyIn(os.Args[1])
	var denials []*trust.OldDenial
	for _, text := range os.Args[3:] {
		parts := strings.SplitN(text, "/", 3)
		denials = append(denials, key.Deny(uint32(stolen.Number(parts[0])), stolen.Target(parts[2]), stolen.Number(parts[1])))
	}
	stolen.Offer(os.Args[2], denials...)
}
