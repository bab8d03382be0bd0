package replica

import (
	"time"

	"meshlock/internal/core/trust"
)

const (
	// awayAfter is how long an issuer must have been silent or unable, and another signer well, before that one gets its joins.
	// So a restart, a slow link or the end of an outage changes no voucher.
	awayAfter = 5 * time.Second
	// declinedFor is how long a signer that has put a join off comes last for that issuer's tokens.
	declinedFor = 30 * time.Second
)

// admitters is what the replica has seen of the signers that it could pass a join to. It decides only who is asked.
type admitters struct {
	// well has the latest span in which each kept saying that it can vote.
	well       map[trust.SignerID]wellSpan
	declinedAt map[admitter]time.Duration
}

type wellSpan struct{ from, to time.Duration }

// An admitter is a signer that is asked about an issuer's tokens.
type admitter struct{ signer, issuer trust.SignerID }

func newAdmitters() admitters {
	return admitters{map[trust.SignerID]wellSpan{}, map[admitter]time.Duration{}}
}

func (a *admitters) noteWell(id trust.SignerID, now time.Duration) {
	span, known := a.well[id]
	if !known || now-span.to >= awayAfter {
		span.from = now
	}
	a.well[id] = wellSpan{span.from, now}
}

// present reports whether a signer counts as there for an issuer's tokens.
func (a *admitters) present(asked admitter, now time.Duration) bool {
	span := a.well[asked.signer]
	return now-span.to < awayAfter && (asked.signer == asked.issuer || span.to-span.from >= awayAfter)
}

// noteDeclined follows a signer that is well, and has put a join off all the same. It may be busy, or about to retire.
func (a *admitters) noteDeclined(signer *conn, issuer trust.SignerID, now time.Duration) {
	if !signer.health.Unable && issuer < trust.MaxSigners {
		a.declinedAt[admitter{signer.signer, issuer}] = now
	}
}

// lastDeclined is zero for one that has not of late.
func (a *admitters) lastDeclined(asked admitter, now time.Duration) time.Duration {
	if at := a.declinedAt[asked]; now-at < declinedFor {
		return at
	}
	return 0
}

// admitterFor returns the link of the signer that is to judge a grant, or nil if the machine must wait. That is its issuer, or while
// that is away the next signer that may. So one token's machines stay together, and share their updates.
// Served is false if no current signer may ever admit on it.
func (r *Replica) admitterFor(grant *trust.Grant) (_ *conn, served bool) {
	head, registry, now := r.head(), new(trust.Registry), r.env.Uptime()
	if !r.ledger.Loading() {
		registry = &r.ledger.Directory().Registry
	}
	signers := head.Authority().Signers
	token, recorded := registry.Token(grant.Key)
	chosen, found := grant.Issuer, false
	served = head.Authority().Active(chosen) != nil
	for i := 0; recorded && head.SharesTokens() && i < len(signers); i++ {
		id := trust.SignerID((int(grant.Issuer) + i) % len(signers))
		if id != grant.Issuer && registry.CheckAdmitter(&head.Trail, id, token) != nil || head.Authority().Active(id) == nil {
			continue
		}
		served = true
		declined := r.joins.lastDeclined(admitter{id, grant.Issuer}, now)
		if r.joins.present(admitter{id, grant.Issuer}, now) && (!found || declined < r.joins.lastDeclined(admitter{chosen, grant.Issuer}, now)) {
			chosen, found = id, true
		}
	}
	if head.Authority().Active(chosen) == nil {
		return nil, served
	}
	return r.links.linkTo(signers[chosen].SealingKey), served
}
