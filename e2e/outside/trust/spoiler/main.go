// Command spoiler stands in for a stolen signer on a test network that is the successor in a removal.
//
//	spoiler spoil SIGNER_DIR FILE    breaks the signature of the first kept machine's vouch, and approves the result
//	spoiler deny ADDRESS FILE        offers one node the approved removal as a denial
package main

import (
	"os"

	"meshlock/e2e/outside/trust/stolen"
	"meshlock/internal/core/proposal"
)

func main() {
	var p proposal.Proposal
	stolen.Must(0, p.UnmarshalText(stolen.Must(os.ReadFile(os.Args[3]))))
	if os.Args[1] != "spoil" {
		stolen.Offer(os.Args[2], p.Denials()[len(p.Denials())-1])
		return
	}
	p.Change().Revouches[0].Vouch[0] ^= 1
	p.Approvals = nil
	stolen.Must(0, p.Approve(stolen.KeyIn(os.Args[2]).Signing))
	stolen.Must(0, os.WriteFile(os.Args[3], []byte(p.Text()), 0o600))
}
