package admit

import (
	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

// grantable returns the tags with some names, if this signer may give them all to a machine.
func (c *Config) grantable(names []string) (roster.Tags, error) {
	tags, err := c.head().Settings().FindTags(names)
	if err != nil {
		return "", err
	}
	return tags, c.checkGranter(tags)
}

// checkGranter judges as the voters will. The rules may have changed since a token was issued.
func (c *Config) checkGranter(tags roster.Tags) error {
	id, _ := c.Signer.ID() // a signer without a number is refused elsewhere
	return c.head().Settings().CheckGrant(id, tags)
}

// tagsOf returns the tags in a token's record. A token that has no record has none.
func (c *Config) tagsOf(key trust.PublicKey) roster.Tags {
	if token, recorded := c.registry().Token(key); recorded {
		return trust.TagSet(token.Batch().Tags...)
	}
	return ""
}

// checkTags holds an admission to its tags, and to those that its name has kept.
func (c *Config) checkTags(a *trust.Admission) error {
	id, _ := c.Signer.ID()
	if !c.head().Settings().MayTakeName(id, a, c.Ledger.TagsOfName(a.Name)) {
		return trust.ErrNameHadTags
	}
	return c.checkGranter(a.Tags)
}

// A depotUse remembers whether some access rules go by the depots of machines without tags.
type depotUse struct {
	of     trust.Hash
	relied bool
}

// refusesDepot says whether the access rules let a token with some tags admit nobody, because it names no depot.
func (b *Book) refusesDepot(tags roster.Tags, depot string) trust.Refusal {
	settings := b.cfg.head().Settings()
	if b.depotUse.of != settings.AccessRules {
		set, _ := rules.Decode(settings.Tags, settings.Access())
		b.depotUse = depotUse{settings.AccessRules, set.ReadsDepotOf("")}
	}
	if depot == "" && (tags != "" || b.depotUse.relied) {
		return trust.ErrTokenNeedsDepot
	}
	return 0
}
