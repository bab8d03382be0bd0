package rules

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// ErrStale refuses a file whose author began from other rules than the current ones.
var ErrStale = errors.New("the rules have changed since this file was written")

// tagName keeps tags fit for a flag, and for a list in a spreadsheet's cell.
var tagName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// Apply returns the settings with the file's tags and rules in place of their own, if the file's tests pass.
// A tag that the file leaves out keeps its number, but no signer may grant it and no rule names it.
func (f *File) Apply(current *trust.Settings, authority *trust.Authority) (*trust.Settings, error) {
	c := compiler{next: current.Clone(), tags: map[string]trust.TagID{}}
	if err := c.defineTags(f.Tags, authority); err != nil {
		return nil, err
	}
	if f.Rules == nil && current.AccessRules != "" {
		return nil, errors.New(`the file has no "rules", and a network that has had rules cannot be opened again: allow "*" to call "*" instead`)
	}
	var set *Set
	if f.Rules != nil {
		set = &Set{make([]Rule, len(f.Rules))}
		for i := range f.Rules {
			if err := c.rule(&set.Rules[i], &f.Rules[i]); err != nil {
				return nil, fmt.Errorf("rule %d: %w", i+1, err)
			}
		}
		c.next.AccessRules = set.Encode()
	}
	if err := current.CheckSuccessor(c.next); err != nil {
		return nil, err
	}
	for i := range f.Tests {
		if err := c.test(set, &f.Tests[i]); err != nil {
			return nil, fmt.Errorf("test %d: %w", i+1, err)
		}
	}
	if now := Version(current); f.Replaces != "" && f.Replaces != now && !c.next.Equal(current) {
		return nil, fmt.Errorf("%w: it replaces version %.20q, and the current version is %q", ErrStale, f.Replaces, now)
	}
	return c.next, nil
}

type compiler struct {
	next *trust.Settings
	// tags are those that the file defines.
	tags map[string]trust.TagID
	// trials counts the times that the tests have tried a rule.
	trials int
}

func (c *compiler) defineTags(defined map[string][]string, authority *trust.Authority) error {
	for id, tag := range c.next.Tags {
		c.next.Tags[id] = trust.Tag{Name: tag.Name}
	}
	if len(defined) > trust.MaxTags {
		return fmt.Errorf("a network has at most %d tags", trust.MaxTags)
	}
	for _, written := range slices.SortedFunc(maps.Keys(defined), func(a, b string) int { return cmp.Compare(trust.FoldName(a), trust.FoldName(b)) }) {
		name := trust.FoldName(written)
		if _, twice := c.tags[name]; twice || !tagName.MatchString(name) {
			return fmt.Errorf("the tag %.70q is there twice, or is not 1 to 63 letters, digits, dots, hyphens and underscores", written)
		}
		id, known := c.next.FindTag(name)
		if !known {
			id = trust.TagID(len(c.next.Tags))
			c.next.Tags = append(c.next.Tags, trust.Tag{Name: name})
		}
		granters, err := findSigners(authority, defined[written])
		if err != nil {
			return fmt.Errorf("the tag %q: %w", written, err)
		}
		c.tags[name], c.next.Tags[id].Granters = id, granters
	}
	return nil
}

func findSigners(authority *trust.Authority, names []string) (ids []trust.SignerID, _ error) {
	active := authority.ActiveIDs()
	for _, name := range names {
		at := slices.IndexFunc(active, func(id trust.SignerID) bool {
			return trust.FoldName(authority.Signers[id].Name) == trust.FoldName(name)
		})
		if at < 0 {
			return nil, fmt.Errorf("no current signer is called %.70q", name)
		}
		ids = append(ids, active[at])
	}
	return sortedSet(ids), nil
}

func sortedSet[T cmp.Ordered](list []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(list)))
}

func (c *compiler) tag(name string) (trust.TagID, error) {
	id, defined := c.tags[trust.FoldName(name)]
	if !defined {
		return 0, fmt.Errorf(`%.70q is not among the file's "tags"`, name)
	}
	return id, nil
}

func (c *compiler) rule(r *Rule, written *FileRule) (err error) {
	switch {
	case written.Name != "" && trust.CheckName(written.Name) != nil:
		return trust.ErrBadName
	case len(written.From) == 0 || len(written.To) == 0 || len(written.Allow) == 0:
		return errors.New(`it needs something in each of "from", "to" and "allow"`)
	}
	r.Name, r.SameDepot = written.Name, written.SameDepot
	r.Ports, err = ParsePorts(written.Allow...)
	return cmp.Or(err, c.selector(&r.From, written.From, written.FromDepots), c.selector(&r.To, written.To, written.ToDepots))
}

func (c *compiler) selector(s *Selector, tags, depots []string) error {
	for _, name := range tags {
		id, err := c.tag(name)
		if err != nil && name != anyTag {
			return err
		}
		s.Tags = append(s.Tags, id)
	}
	if slices.Contains(tags, anyTag) {
		s.Tags = nil
	}
	if depots != nil && len(depots) == 0 {
		return errors.New("a list of depots is empty: leave it out to mean every depot")
	}
	for _, depot := range depots {
		depot = norm.NFC.String(depot) // as tokens and machines spell it
		if depot == anyTag {
			return errors.New(`a depot is "*": leave the list out to mean every depot`)
		} else if err := trust.CheckName(depot); err != nil {
			return fmt.Errorf("the depot %.70q: %w", depot, err)
		}
		s.Depots = append(s.Depots, trust.FoldName(depot))
	}
	s.Tags, s.Depots = sortedSet(s.Tags), sortedSet(s.Depots)
	return nil
}

// These stand for two depots that no rule names. No real name has a space at its end.
const oneDepot, anotherDepot = "one depot ", "another depot "

// maxTrials keeps a file's tests to about a tenth of a second.
const maxTrials = 2_000_000

func (c *compiler) test(set *Set, t *Test) error {
	from, badFrom := c.tag(t.From)
	to, badTo := c.tag(t.To)
	allow, badAllow := ParsePorts(t.Allow...)
	deny, badDeny := ParsePorts(t.Deny...)
	if err := cmp.Or(badFrom, badTo, badAllow, badDeny); err != nil {
		return err
	} else if len(allow)+len(deny) == 0 {
		return errors.New(`it needs something in "allow" or "deny"`)
	}
	relevant, named := set.forTags(from, to)
	fromDepots, toDepots := depotsToTry(t.FromDepot, t.ToDepot, named), depotsToTry(t.ToDepot, t.FromDepot, named)
	if relevant != nil {
		c.trials += len(fromDepots) * len(toDepots) * len(relevant.Rules)
	}
	if c.trials > maxTrials {
		return errors.New(`the tests cover too many pairs of depots: give some a "from_depot" or a "to_depot"`)
	}
	caller, callee := Machine{Tags: roster.NewTags(uint16(from))}, Machine{Tags: roster.NewTags(uint16(to))}
	for _, caller.Depot = range fromDepots {
		for _, callee.Depot = range toDepots {
			allowed := relevant.Between(caller, callee)
			if missing := allow.Without(allowed); len(missing) > 0 {
				return fmt.Errorf("no rule lets %s call %s on %v", place(t.From, caller.Depot), place(t.To, callee.Depot), missing)
			}
			if open := deny.Within(allowed); len(open) > 0 && set == nil {
				return errors.New(`a network without "rules" denies nothing`)
			} else if len(open) > 0 {
				at := set.Allowing(caller, callee, open)
				return fmt.Errorf("rule %d lets %s call %s on %v", at+1, place(t.From, caller.Depot), place(t.To, callee.Depot), open.Within(set.Rules[at].Ports))
			}
		}
	}
	return nil
}

// forTags returns the rules that join two tags in some depots, and the depots that those rules name.
func (s *Set) forTags(from, to trust.TagID) (relevant *Set, depots []string) {
	if s == nil {
		return nil, nil
	}
	relevant = new(Set)
	for _, r := range s.Rules {
		if (len(r.From.Tags) == 0 || slices.Contains(r.From.Tags, from)) && (len(r.To.Tags) == 0 || slices.Contains(r.To.Tags, to)) {
			relevant.Rules = append(relevant.Rules, r)
		}
	}
	return relevant, relevant.depots()
}

// depotsToTry returns the depot that a test gives for one end, or else every depot that could make a difference.
func depotsToTry(given, otherEnd string, named []string) []string {
	given, otherEnd = norm.NFC.String(given), norm.NFC.String(otherEnd)
	if given != "" {
		return []string{given}
	}
	return append([]string{cmp.Or(otherEnd, oneDepot), anotherDepot}, named...)
}

func place(tag, depot string) string {
	if depot == oneDepot || depot == anotherDepot {
		return tag + " in " + depot[:len(depot)-1]
	}
	return fmt.Sprintf("%s in %.70q", tag, depot)
}
