package admit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// ErrNotPermitted matches each refusal of a request that is beyond its permit.
var ErrNotPermitted = errors.New("the permit does not allow that")

type notPermitted string

func (e notPermitted) Error() string      { return string(e) }
func (notPermitted) Is(target error) bool { return target == ErrNotPermitted }

// NotPermitted makes an error that matches ErrNotPermitted.
func NotPermitted(format string, args ...any) error {
	return notPermitted(fmt.Sprintf(format, args...))
}

const errExpired = notPermitted("the permit has expired")

// Permit finds a live permit that this signer serves, by the signer's own head and with no quorum asked.
// The signer must have caught up once since it started, or an old disk would revive a withdrawn permit.
func (b *Book) Permit(holder trust.PublicKey) (PermitInfo, error) {
	now, unsure := b.cfg.Signer.JudgingTime()
	if unsure != nil || !b.caughtUp {
		return PermitInfo{}, retry.ErrBehind
	}
	p, err := b.servedPermit(holder)
	if err == nil && !now.Before(p.Expires) {
		err = errExpired
	}
	return p, err
}

// May says why the permit's scopes or depots do not let it ask for an act on some machines, if so.
func (p *PermitInfo) May(act proposal.Act, machines []ledger.Machine) error {
	scope := trust.ScopeSuspend
	if act == proposal.Revoke {
		scope = trust.ScopeRevoke
	}
	if p.scopes()&scope == 0 || act == proposal.Amend {
		return NotPermitted("the permit may not %v", act)
	}
	if !p.Accepted {
		return NotPermitted("the permit may %v only at its issuer, and at signers on which `meshlock permit accept` has been run", act)
	}
	for _, m := range machines {
		if len(p.Depots) > 0 && (m.Credential == nil || !slices.ContainsFunc(p.Depots, func(own string) bool { return SameDepot(own, m.Depot) })) {
			return p.otherDepot()
		}
	}
	return nil
}

func (p *PermitSpec) scopes() trust.Scope { return cmp.Or(p.Scopes, trust.ScopeTokens) }

func (p *PermitSpec) otherDepot() error {
	if len(p.Depots) == 1 {
		return NotPermitted("the permit is only for depot %q", p.Depots[0])
	}
	return NotPermitted("the permit is only for the depots %q, and the request must keep to those", p.Depots)
}

// tokenDepot returns the depot of a token that is wanted for a depot, or for none in particular.
func (p *PermitSpec) tokenDepot(wanted string) (string, error) {
	at := slices.IndexFunc(p.Depots, func(own string) bool { return trust.FoldName(own) == trust.FoldName(wanted) })
	switch {
	case wanted != "" && trust.CheckName(wanted) != nil:
		return "", trust.ErrBadName
	case len(p.Depots) == 0:
		return wanted, nil
	case len(p.Depots) == 1 && wanted == "":
		return p.Depots[0], nil
	case at < 0:
		return "", p.otherDepot()
	}
	return p.Depots[at], nil
}
