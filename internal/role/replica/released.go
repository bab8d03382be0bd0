package replica

import (
	"fmt"
	"strings"

	"meshlock/internal/core/trust"
)

// asideTicks is how long other updates go on before refused denials are tried again.
const asideTicks = 5 * ticksPerSecond

// denialsAside names the signers whose denials have lately been refused as released. Voters may hold a
// release that the leader cannot take, as those of 0.9.0 do with a void one. That must not stop the log.
type denialsAside struct {
	signers []trust.SignerID
	until   int // a tick
}

// setDenialsAside follows the signers' refusal of the proposed block.
func (g *reign) setDenialsAside(refusal error) {
	for i, e := range g.proposal.Entries {
		if !strings.Contains(refusal.Error(), fmt.Sprintf("update %d of block %d: %v", i, g.proposal.Header.Height, trust.ErrDenialEnded)) {
			continue
		}
		if g.ticks >= g.denialsAside.until {
			g.denialsAside.signers = nil
		}
		g.denialsAside = denialsAside{append(g.denialsAside.signers, e.Update.Signer), g.ticks + asideTicks}
	}
}
