package rules

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strings"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// ErrStale refuses a file whose author began from other rules than the current ones.
var ErrStale = errors.New("the rules have changed since this file was written")

// plainName keeps the names of tags and groups fit for a flag, and for a list in a spreadsheet's cell.
var plainName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

var errPlainName = errors.New("it is there twice, or is not 1 to 63 letters, digits, dots, hyphens and underscores")

// Compile returns the Set that the file makes of the current one, if the file's tests pass for the tags that it names.
// A tag that the file leaves out keeps its number, but no signer may grant it and no rule names it.
// Without an authority, the tags get no granters.
func (f *File) Compile(current *Set, authority *trust.Authority) (*Set, error) {
	c := compiler{file: f, authority: authority, set: new(Set), tags: map[string]trust.TagID{}, ruleNames: map[string]bool{}}
	for _, tag := range current.Tags {
		c.set.Tags = append(c.set.Tags, trust.Tag{Name: tag.Name})
	}
	for _, step := range []func() error{c.mode, c.groups, c.defineTags, c.rules, c.tests} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	if err := current.CheckSuccessor(c.set); err != nil {
		return nil, f.at(part{}, err)
	} else if err := c.set.Check(nil); err != nil {
		return nil, f.Locate(err)
	}
	butForMode := *c.set // so that the file which was tried can then be enforced
	butForMode.Mode = current.Mode
	if now := current.Version(); f.Replaces != "" && f.Replaces != now && butForMode.Version() != now {
		return nil, f.at(part{key: "replaces"}, fmt.Errorf("%w: it replaces version %.20q, and the current version is %q", ErrStale, f.Replaces, now))
	}
	return c.set, nil
}

// Locate adds the line of the test that failed to an error from the file's own Set.
func (f *File) Locate(err error) error {
	if failure, is := errors.AsType[*Failure](err); is {
		return f.at(nth("tests", failure.Test), err)
	}
	return err
}

// CheckRoom refuses a file whose Set has more tags than a network's settings can hold.
func (f *File) CheckRoom(set *Set, settings trust.Settings) error {
	settings.SetAccess(string(set.Encode()))
	first := sort.Search(len(set.Tags), func(i int) bool {
		settings.Tags = set.Tags[:i+1]
		return !settings.Fits()
	})
	if first == len(set.Tags) {
		return nil
	}
	return f.at(part{"tags", set.Tags[first].Name}, errors.New("the network's settings are full here; shorten the tags' names, or let fewer signers give them"))
}

// CheckDepots refuses a file that names a depot which is not known. It asks about folded names.
func (f *File) CheckDepots(check func(depot string) error) error {
	checkAll := func(p part, depots ...string) error {
		for _, depot := range depots {
			if err := check(foldDepot(depot)); depot != "" && err != nil {
				return f.at(p, err)
			}
		}
		return nil
	}
	var first error
	for i, r := range f.Rules {
		first = cmp.Or(first, checkAll(nth("rules", i), slices.Concat(r.FromDepots, r.ToDepots)...))
	}
	for i, t := range f.Tests {
		first = cmp.Or(first, checkAll(nth("tests", i), t.FromDepot, t.ToDepot))
	}
	return first
}

// foldDepot spells accents as tokens and machines do.
func foldDepot(depot string) string { return trust.FoldName(norm.NFC.String(depot)) }

type compiler struct {
	file      *File
	authority *trust.Authority
	set       *Set
	// tags are those that the file defines.
	tags      map[string]trust.TagID
	ruleNames map[string]bool
	// size is the bytes that the Set's parts take so far.
	size int
}

func (c *compiler) mode() error {
	switch mode := strings.ToLower(c.file.Mode); {
	case c.file.Rules == nil && (mode != "" || len(c.file.Tests) > 0):
		return c.file.at(part{key: "mode"}, errors.New(`a file with a "mode" or "tests" needs "rules"`))
	case c.file.Rules == nil:
		c.set.Mode = Open
	case mode == Report.String():
		c.set.Mode = Report
	case mode == Enforce.String() || mode == "":
		c.set.Mode = Enforce
	default:
		return c.file.at(part{key: "mode"}, fmt.Errorf(`the mode is %.20q; write "report" or "enforce"`, c.file.Mode))
	}
	return nil
}

// grow counts some more bytes of the Set.
func (c *compiler) grow(bytes int) error {
	const framing = 16 // the mode, and the lengths of the lists
	c.size += bytes
	if c.size > MaxEncoded-framing {
		return fmt.Errorf("the signed rules pass the limit of %d bytes here; shorten their names, or merge rules", MaxEncoded)
	}
	return nil
}

func foldedKeys(object map[string][]string) []string {
	return slices.SortedFunc(maps.Keys(object), func(a, b string) int {
		return cmp.Or(cmp.Compare(trust.FoldName(a), trust.FoldName(b)), cmp.Compare(a, b))
	})
}

func (c *compiler) groups() error {
	for _, written := range foldedKeys(c.file.Groups) {
		if err := c.defineGroup(trust.FoldName(written), c.file.Groups[written]); err != nil {
			return c.file.at(part{"groups", written}, err)
		}
	}
	return nil
}

func (c *compiler) defineGroup(name string, members []string) error {
	if c.group(name) != nil || !plainName.MatchString(name) {
		return errPlainName
	} else if len(c.set.Groups) == trust.MaxTags {
		return fmt.Errorf("a network has at most %d groups", trust.MaxTags)
	}
	g := Group{Name: name}
	for _, member := range members {
		ids, err := c.signer(member)
		if err != nil {
			return err
		}
		g.Members = sortedSet(append(g.Members, ids...))
	}
	c.set.Groups = append(c.set.Groups, g)
	return c.grow(len(codec.Encode(&g)) + 1)
}

func (c *compiler) group(name string) *Group {
	if at := slices.IndexFunc(c.set.Groups, func(g Group) bool { return g.Name == name }); at >= 0 {
		return &c.set.Groups[at]
	}
	return nil
}

// signer returns the current signer with a name. It returns none for a signer that has been removed, so that a removal spoils no file.
func (c *compiler) signer(name string) (current []trust.SignerID, _ error) {
	if c.authority == nil {
		return nil, nil
	}
	known := false
	for id, signer := range c.authority.Signers {
		if trust.FoldName(signer.Name) != trust.FoldName(name) {
			continue
		}
		known = true
		if c.authority.Active(trust.SignerID(id)) != nil {
			current = append(current, trust.SignerID(id))
		}
	}
	if !known {
		return nil, fmt.Errorf("no signer is called %.70q", name)
	}
	return current, nil
}

func (c *compiler) defineTags() error {
	for _, written := range foldedKeys(c.file.Tags) {
		if err := c.defineTag(trust.FoldName(written), c.file.Tags[written]); err != nil {
			return c.file.at(part{"tags", written}, err)
		}
	}
	return nil
}

func (c *compiler) defineTag(name string, granters []string) error {
	if _, twice := c.tags[name]; twice || !plainName.MatchString(name) {
		return errPlainName
	}
	at := slices.IndexFunc(c.set.Tags, func(t trust.Tag) bool { return t.Name == name })
	if at < 0 {
		at, c.set.Tags = len(c.set.Tags), append(c.set.Tags, trust.Tag{Name: name})
	}
	if at >= trust.MaxTags {
		return fmt.Errorf("a network has at most %d tags", trust.MaxTags)
	}
	c.tags[name] = trust.TagID(at)
	for _, granter := range granters {
		ids, err := c.granter(granter, trust.TagID(at))
		if err != nil {
			return err
		}
		c.set.Tags[at].Granters = sortedSet(append(c.set.Tags[at].Granters, ids...))
	}
	return nil
}

func (c *compiler) granter(written string, tag trust.TagID) ([]trust.SignerID, error) {
	name, isGroup := strings.CutPrefix(trust.FoldName(written), groupPrefix)
	if !isGroup {
		return c.signer(written)
	}
	g := c.group(name)
	if g == nil {
		return nil, fmt.Errorf(`%.70q is not among the file's "groups"`, name)
	}
	g.Grants = sortedSet(append(g.Grants, tag))
	return g.Members, c.grow(2)
}

func (c *compiler) rules() error {
	for i := range c.file.Rules {
		if err := c.rule(&c.file.Rules[i]); err != nil {
			return c.file.at(nth("rules", i), err)
		}
	}
	return nil
}

func (c *compiler) rule(written *FileRule) (err error) {
	switch {
	case written.Name != "" && trust.CheckName(written.Name) != nil:
		return trust.ErrBadName
	case len(written.From) == 0 || len(written.To) == 0 || len(written.Allow) == 0:
		return errors.New(`it needs something in each of "from", "to" and "allow"`)
	}
	r := Rule{Name: "unnamed", SameDepot: written.SameDepot}
	r.Ports, err = ParsePorts(written.Allow...)
	if err := cmp.Or(err, c.selector(&r.From, written.From, written.FromDepots), c.selector(&r.To, written.To, written.ToDepots)); err != nil {
		return err
	}
	r.Name = cmp.Or(written.Name, "rule-"+trust.HashOf("access rule", &r).String()[:8])
	if c.ruleNames[r.Name] && written.Name == "" {
		return errors.New("it repeats an earlier rule")
	} else if c.ruleNames[r.Name] {
		return fmt.Errorf("an earlier rule is called %q too", r.Name)
	}
	c.ruleNames[r.Name], c.set.Rules = true, append(c.set.Rules, r)
	return c.grow(len(codec.Encode(&r)))
}

func (c *compiler) tests() error {
	for i := range c.file.Tests {
		if err := c.test(&c.file.Tests[i]); err != nil {
			return c.file.at(nth("tests", i), err)
		}
	}
	return nil
}

func (c *compiler) test(written *FileTest) error {
	if written.From == "" || written.To == "" || len(written.Allow)+len(written.Deny) == 0 {
		return errors.New(`it needs "from", "to", and something in "allow" or "deny"`)
	}
	end := func(s *Selector, tags, depot string) error {
		if depot == "" {
			return c.selector(s, []string{tags}, nil)
		}
		return c.selector(s, []string{tags}, []string{depot})
	}
	allow, badAllow := ParsePorts(written.Allow...)
	deny, badDeny := ParsePorts(written.Deny...)
	t := Test{Allow: allow, Deny: deny}
	if err := cmp.Or(end(&t.From, written.From, written.FromDepot), end(&t.To, written.To, written.ToDepot), badAllow, badDeny); err != nil {
		return err
	}
	c.set.Tests = append(c.set.Tests, t)
	return c.grow(len(codec.Encode(&t)))
}

func (c *compiler) selector(s *Selector, choices, depots []string) error {
	for _, choice := range choices {
		if choice == anyTag {
			continue
		}
		tags, err := c.allOf(choice)
		if err != nil {
			return err
		}
		s.Tags = append(s.Tags, tags)
	}
	if slices.Contains(choices, anyTag) {
		s.Tags = nil
	}
	if depots != nil && len(depots) == 0 {
		return errors.New("a list of depots is empty: leave it out to mean every depot")
	}
	for _, depot := range depots {
		if depot == anyTag {
			return errors.New(`a depot is "*": leave it out to mean every depot`)
		} else if err := trust.CheckName(foldDepot(depot)); err != nil {
			return fmt.Errorf("the depot %.70q: %w", depot, err)
		}
		s.Depots = append(s.Depots, foldDepot(depot))
	}
	s.Tags, s.Depots = sortedSet(s.Tags), sortedSet(s.Depots)
	return nil
}

// allOf reads a choice such as "wms" or "wms+live".
func (c *compiler) allOf(choice string) (roster.Tags, error) {
	var numbers []uint16
	for name := range strings.SplitSeq(choice, andTag) {
		id, defined := c.tags[trust.FoldName(strings.TrimSpace(name))]
		if !defined {
			return "", fmt.Errorf(`%.70q is not among the file's "tags"`, name)
		}
		numbers = append(numbers, uint16(id))
	}
	numbers = sortedSet(numbers)
	if len(numbers) > trust.MaxMachineTags {
		return "", fmt.Errorf("a machine has at most %d tags", trust.MaxMachineTags)
	}
	return roster.NewTags(numbers...), nil
}
