package query

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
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

func (v View) whoRevoked(u *trust.Update, height uint64) string {
	if names, proposer := v.approvers(u); proposer != "" {
		return fmt.Sprintf("it was revoked at height %d, proposed by %s and approved by %s", height, proposer, strings.Join(names, ", "))
	}
	return Revokers(v.head.Authority(), u, height)
}

// Revokers says whose word an update revoked a machine on, as far as the log itself shows.
func Revokers(a *trust.Authority, u *trust.Update, height uint64) string {
	if len(u.Approvals) == 0 {
		return fmt.Sprintf("%s revoked it at height %d", SignerName(a, u.Signer), height)
	}
	return fmt.Sprintf("it was revoked at height %d, approved by %s", height, strings.Join(Deciders(a, u), ", "))
}
