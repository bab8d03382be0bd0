package replica

import (
	"slices"

	"meshlock/internal/core/trust"
)

// repeatPatience is how long a repeated revocation must go on being submitted before it is sealed
// after all. A signer gives it up on seeing the first one's block, and the other replicas' copies
// expire sooner than this. The limit is for one that does not, whose later updates would wait for ever.
const repeatPatience = 2 * requestLife

// repeats reports an approved revocation that would change nothing, since another signer's
// copy is in the log or in this block. Any signer may submit one, and after an outage all do.
func (k *packing) repeats(s *submission) bool {
	return len(s.update.Approvals) > 0 && s.update.Kind == trust.KindRevoke && (s.repeatedAt == 0 || s.asked-s.repeatedAt < repeatPatience) &&
		!slices.ContainsFunc(s.update.Targets, func(t trust.Target) bool { return !k.revoked[t] && !k.head.Gone(t) })
}
