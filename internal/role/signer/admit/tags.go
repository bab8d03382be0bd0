package admit

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// grantable returns the numbers of some tags, if this signer may give them all to a machine.
func (c *Config) grantable(names []string) ([]trust.TagID, error) {
	tags, err := c.head().Settings().FindTags(names)
	if err != nil {
		return nil, err
	}
	return tags, c.checkGranter(trust.TagSet(tags...))
}

// checkGranter judges as the voters will. The rules may have changed since a token was issued.
func (c *Config) checkGranter(tags roster.Tags) error {
	id, _ := c.Signer.ID() // a signer without a number is refused elsewhere
	return c.head().Settings().CheckGrant(id, tags, "")
}

// checkKeptTags guards a name whose earlier machine had tags. Voters ask only that this signer may grant them.
// A token must also carry them, since its holder chooses the name and has no rights beyond the token's.
func (c *Config) checkKeptTags(a *trust.Admission) error {
	kept := c.Ledger.Directory().KeptTags(trust.NameHashOf(a.Name))
	lacks := func(tag uint16) bool { return !a.Tags.Has(tag) }
	if c.checkGranter(kept) != nil || a.Token != (trust.PublicKey{}) && slices.ContainsFunc(kept.Numbers(), lacks) {
		return trust.ErrNameHadTags
	}
	return nil
}

// tagsOf returns the tags in a token's record. A token that has no record has none.
func (c *Config) tagsOf(key trust.PublicKey) roster.Tags {
	if token, recorded := c.registry().Token(key); recorded {
		return trust.TagSet(token.Batch().Tags...)
	}
	return ""
}

func (c *Config) tagNames(tags []trust.TagID) []string {
	if len(tags) == 0 {
		return nil
	}
	return c.head().Settings().TagNames(trust.TagSet(tags...))
}
