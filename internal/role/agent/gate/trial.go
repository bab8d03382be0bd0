package gate

import "meshlock/internal/core/trust"

// Try returns the error that Add would give for a credential that has passed at a view, and lets nobody in.
// The gate may lack the pages to move to the checkpoint that has the credential.
func (g *Gate) Try(v View, k *trust.Credential, given Pass) error {
	if v.Head.Known.Whole() {
		return nil
	}
	moved, err := g.admit(v, &Live{Peer: Peer{Credential: k}, Pass: given})
	if moved {
		g.Review(v, Scope{}, g.own)
	}
	return err
}
