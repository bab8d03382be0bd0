package admit

import (
	"cmp"
	"errors"
	"fmt"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A token may give its machines an end, which the voters see to. Or it may replace a machine: its issuer
// then revokes that one, on a ticket, once the new one has passed every other check.

// CheckLife says why no token could have a life, if so.
func CheckLife(life trust.Life, uses uint32) error {
	switch {
	case life.Idle > 0 && life.Idle < proposal.LeastIdle:
		return fmt.Errorf("an ephemeral machine must be allowed at least %d seconds of silence", proposal.LeastIdle)
	case life.Name != "" && uses != 1:
		return errors.New("a token that replaces a machine has one use")
	}
	return nil
}

// checkLife says why this signer could not honour a new token's life.
func (c *Config) checkLife(spec *TokenSpec, tags roster.Tags) error {
	switch old := c.replaced(spec.Life); {
	case spec.Life == trust.Life{}:
		return nil
	case !c.head().Settings().OldAgentsEnded:
		return trust.ErrOldAgents
	case spec.Life.Name == "":
		return nil
	case old == nil:
		return fmt.Errorf("%q: %w", spec.Life.Name, trust.ErrNoSuchMachine)
	default:
		return c.mayReplace(old, tags)
	}
}

// replaced returns the machine that a life replaces, while that is in and has the name.
func (c *Config) replaced(life trust.Life) *trust.Credential {
	if k := c.toReplace(life); k != nil && k.HasName(life.Name) {
		return k
	}
	return nil
}

// toReplace finds that machine under any name, and after a reinstatement too.
func (c *Config) toReplace(life trust.Life) *trust.Credential {
	if life.Name == "" {
		return nil
	}
	return cmp.Or(c.Ledger.Directory().Target(life.Replaces), c.Ledger.Directory().ByIdentity(life.Replaces.Identity))
}

// outdated reports whether the machine that a token replaces has been changed since the issue, and the token would not give what that machine has now.
func (c *Config) outdated(token trust.RecordedToken) bool {
	life := token.Batch().Life
	old := c.toReplace(life)
	if old == nil || old.StandsIn() {
		return false
	}
	binding := c.head().Roster.Entry(old.Slot).Binding
	alike := SameDepot(old.Depot, token.Depot) && binding.Tags == trust.TagSet(token.Batch().Tags...)
	return !old.HasName(life.Name) || max(binding.Amended, old.Admitted) >= token.Height && !alike
}

// mayReplace says why a machine with some tags could not take the name of another, once this signer had revoked that.
func (c *Config) mayReplace(old *trust.Credential, tags roster.Tags) error {
	settings, kept := c.head().Settings(), cmp.Or(c.head().Roster.Entry(old.Slot).Binding.Tags, c.Ledger.TagsOfName(old.Name))
	switch {
	case settings.IsRelay(old.Target()):
		return trust.ErrRelay
	case !tags.Contains(kept):
		return fmt.Errorf("%w: the token needs the tags %q", trust.ErrNameHadTags, settings.TagNames(kept))
	}
	return c.checkGranter(tags)
}

// standsInTheWay returns the machine that an applicant's token replaces, if a refusal is only for that machine's name.
func (d *Desk) standsInTheWay(a *applicant, refusal error) *trust.Credential {
	token, recorded := d.cfg.registry().Token(a.Token)
	if !recorded || !errors.Is(refusal, trust.ErrNameTaken) || d.cfg.Ledger.Directory().ByNodeKey(a.NodeKey) != nil {
		return nil
	}
	return d.cfg.replaced(token.Batch().Life)
}

// replace revokes the machine that stands in an applicant's way, and has the applicant wait again.
// A quorum confirms the head first, since the token may have been withdrawn at another signer.
func (d *Desk) replace(a *applicant) {
	signer := d.cfg.Signer
	carryOn := func(err error) {
		if err != nil {
			d.answer(a, Admitted{}, err)
			return
		}
		d.waiting = append(d.waiting, a)
		d.FlushSoon()
	}
	signer.ConfirmHead(joinPatience, func(err error) {
		token, _ := d.cfg.registry().Token(a.Token)
		switch old := d.standsInTheWay(a, cmp.Or(signer.MayVouch(), d.checkToken(a), d.cfg.checkNewcomer(a))); {
		case err != nil || old == nil:
			carryOn(err)
		case !d.book.IsOwn(token.Signer): // or a thief could spend every signer's tickets
			carryOn(errors.New("only the token's issuer can replace the machine"))
		case d.cfg.mayReplace(old, a.Tags) != nil:
			carryOn(d.cfg.mayReplace(old, a.Tags))
		default:
			signer.Revoke(old.Target(), fmt.Sprintf("replaced by a machine with token %.16s", a.Token), carryOn)
		}
	})
}
