package proposal

import "meshlock/internal/core/trust"

// VerifyContent is Verify for a caller that has set Proof from its own log.
func (p *Proposal) VerifyContent(v *trust.Verifier) error {
	if err := p.checkContent(); err != nil {
		return err
	}
	if err := p.CheckNewKeys(); err != nil {
		return err
	}
	if err := p.checkEnforced(); err != nil {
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
