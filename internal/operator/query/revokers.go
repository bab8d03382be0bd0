package query

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// approvers names those who approved an update. If its proposer is known, that one
// comes first. Whoever submitted the update decided nothing by that.
func (v View) approvers(u *trust.Update) (names []string, proposer string) {
	authority := v.head.Authority()
	for _, approval := range u.Approvals {
		names = append(names, SignerName(authority, approval.Signer))
	}
	if u.Kind != trust.KindRevoke || v.Proposer == nil {
		return names, ""
	}
	id, known := v.Proposer(u)
	i := slices.IndexFunc(u.Approvals, func(approval trust.Vote) bool { return approval.Signer == id })
	if !known || i < 0 {
		return names, ""
	}
	return slices.Concat(names[i:i+1], names[:i], names[i+1:]), names[i]
}

func (v View) whoRevoked(m ledger.Machine) string {
	u, err := v.Ledger.Ending(m)
	switch {
	case err != nil:
		return fmt.Sprintf("it was revoked at height %d, but %v", m.End.Height, err)
	case len(u.Approvals) == 0:
		return fmt.Sprintf("%s revoked it at height %d", SignerName(v.head.Authority(), u.Signer), m.End.Height)
	}
	names, proposer := v.approvers(u)
	if proposer != "" {
		proposer = "proposed by " + proposer + " and "
	}
	return fmt.Sprintf("it was revoked at height %d, %sapproved by %s", m.End.Height, proposer, strings.Join(names, ", "))
}
