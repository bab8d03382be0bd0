package doctor

import (
	"fmt"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/role/signer/expiry"
)

// checkExpiry names, on a signer, the depots whose dead machines wait for people.
func (e *exam) checkExpiry(s *control.Status) {
	for _, spared := range s.Signer.Spared {
		cause := map[expiry.Cause]string{
			expiry.Unreached:   "it is off, or only the coordinator can reach it",
			expiry.Together:    "over a quarter of it fell silent together",
			expiry.Unsummoned:  "this signer had not reached them without the coordinator when they were last seen",
			expiry.Unwitnessed: "the machines that answer there joined later or through other signers, and may be at another site",
		}[spared.Cause]
		next := fmt.Sprintf("if they are dead: meshlock revoke --idle %v --depot DEPOT", time.Duration(s.Authority.ExpireAfter)*time.Second)
		e.found(Warning, "expiry", next, "signers do not expire %s of depot %q: %s", terminal.Count(spared.Machines, "idle machine"), spared.Depot, cause)
	}
}
