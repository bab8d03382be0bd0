package agent

import "meshlock/internal/core/trust"

// A recaller is a Tunnel that can tell the peers of the machine's last run to make new contacts.
type recaller interface{ Recall() }

// forgotten is called on the tunnel's goroutines, for as long as such peers send. They are
// recalled only once the machine can let them in, since it would send earlier callers to a link.
func (a *Agent) forgotten() {
	a.env.Post(func() {
		if tunnel, can := a.cfg.Tunnel.(recaller); can && a.readyToJudge(trust.PublicKey{}) == nil && a.denied() == nil {
			tunnel.Recall()
		}
	})
}
