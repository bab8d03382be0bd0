package cli

import (
	"strings"

	"meshlock/internal/operator/service"
)

// noteUnheard qualifies an answer that calls machines trusted.
func (a *app) noteUnheard(v service.Vantage) {
	if len(v.NotHeard) > 0 {
		a.note("That is so at height %d. Signers not heard: %s. Any revocation of theirs that is not sealed may be unknown here.", v.Height, strings.Join(v.NotHeard, ", "))
	}
}
