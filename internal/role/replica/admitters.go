package replica

import (
	"fmt"

	"meshlock/internal/core/trust"
)

// admitters lists the current signers that admit on a token: its issuer first, and then those that have adopted it.
func (r *Replica) admitters(grant *trust.Grant) (ids []trust.SignerID) {
	authority := r.head().Authority()
	if authority.Active(grant.Issuer) != nil {
		ids = append(ids, grant.Issuer)
	}
	if r.loading() { // only the directory knows of adoptions
		return ids
	}
	registry := &r.ledger.Directory().Registry
	token, recorded := registry.Token(grant.Key)
	if !recorded || token.Signer != grant.Issuer || len(ids) == 0 && authority.Signers[token.Signer].HandOver.Stolen {
		return ids
	}
	for id := range trust.SignerID(len(authority.Signers)) {
		if id != grant.Issuer && registry.Serves(authority, id, token.Logged) {
			ids = append(ids, id)
		}
	}
	return ids
}

// absence tells a joining machine whom it waits for.
func absence(authority *trust.Authority, admitters []trust.SignerID) string {
	return fmt.Sprintf("the token's signer, %s, is not connected", authority.Signers[admitters[0]].Name)
}

// linkToAny returns the link to the first of some signers that is well, or else to the first that has a link, or nil.
func (r *Replica) linkToAny(signers []trust.SignerID) (linked *conn) {
	for _, id := range signers {
		c := r.links.linkTo(r.head().Authority().Signers[id].SealingKey)
		if c != nil && r.links.hears(c) && !c.health.Unable {
			return c
		} else if linked == nil {
			linked = c
		}
	}
	return linked
}
