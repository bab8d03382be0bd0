package proposal

import (
	"cmp"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

// VerifyContent is Verify for a caller that has set Proof from its own log.
func (p *Proposal) VerifyContent(v *trust.Verifier) error {
	if err := p.checkContent(); err != nil {
		return err
	}
	if err := p.checkSettings(); err != nil {
		return err
	}
	if err := p.CheckNewKeys(); err != nil {
		return err
	}
	if err := p.checkApprovals(v); err != nil {
		return err
	}
	return p.checkNames(v)
}

// CheckNewKeys refuses a change that brings in a weak key.
func (p *Proposal) CheckNewKeys() error {
	if p.Change == nil {
		return nil
	}
	return p.Change.Authority.CheckNewKeys(p.Authority())
}

// checkSettings also refuses access rules that machines could not read. The log takes those as mere bytes.
func (p *Proposal) checkSettings() error {
	if p.Change == nil || p.Change.Settings == nil {
		return nil
	}
	_, err := rules.Of(p.Change.Settings)
	return cmp.Or(p.Change.CheckSettings(&p.Proof[len(p.Proof)-1].Summary), err)
}
