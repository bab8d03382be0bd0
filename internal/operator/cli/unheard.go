package cli

import (
	"slices"
	"strings"

	"meshlock/internal/operator/control"
)

// A vantage is where an answer about trust was given from. A signer can revoke alone, and until that is
// sealed only its denial shows it. So a machine that is trusted here may be refused by those who have heard an absent signer.
type vantage struct {
	Height uint64 `json:"at_height"`
	// NotHeard names the current signers that this server has not heard lately.
	NotHeard []string `json:"signers_not_heard"`
}

func vantageOf(status *control.Status) vantage {
	v, heard := vantage{Height: status.Height, NotHeard: []string{}}, slices.Clone(status.Unable)
	switch {
	case status.Signer != nil:
		heard = append(append(heard, status.Signer.Name), status.Signer.Signers...)
	case status.Replica != nil:
		heard = append(heard, status.Replica.Signers...)
	default:
		return v // a machine does not keep track of the signers
	}
	for _, s := range status.Authority.Signers {
		if s.State == control.SignerCurrent && !slices.Contains(heard, s.Name) {
			v.NotHeard = append(v.NotHeard, s.Name)
		}
	}
	return v
}

// noteUnheard qualifies an answer that calls machines trusted.
func (a *app) noteUnheard(v vantage) {
	if len(v.NotHeard) > 0 {
		a.note("That is so at height %d. Signers not heard: %s. Any revocation of theirs that is not sealed may be unknown here.", v.Height, strings.Join(v.NotHeard, ", "))
	}
}
