package query

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/protocol/ledger"
)

// rulesOf returns those of some settings. Rules that cannot be read allow nothing, as on a machine.
func rulesOf(settings *trust.Settings) *rules.Set {
	set, _ := rules.Decode(settings.Tags, settings.Access())
	return set
}

// tagsOf returns the tags of a machine that is in the roster.
func (v View) tagsOf(slot uint32) roster.Tags {
	return v.denials.HonouredTags(v.head.Roster.Entry(slot).Binding)
}

// tagsHeld returns the tags that a machine has, or had when it went.
func (v View) tagsHeld(m ledger.Machine) roster.Tags {
	switch {
	case len(v.head.Settings().Tags) == 0:
		return ""
	case m.End != nil:
		return ledger.TagsAtEnd(m, v.records)
	case !v.head.Holds(m.Target()):
		return ""
	}
	return v.tagsOf(m.Slot)
}

// tagFilter returns what picks the machines that have a query's tags.
func (v View) tagFilter(q control.Query) (func(ledger.Machine) bool, error) {
	wanted, err := v.findTags(q.Tags)
	return func(m ledger.Machine) bool {
		return (wanted == "" || v.tagsHeld(m).Contains(wanted)) && (!q.Untagged || v.tagsHeld(m) == "")
	}, err
}

// Rules returns the head's tags and rules.
func (v View) Rules(control.None) (Answer[control.Rules], error) {
	return func() (control.Rules, error) {
		set, authority, held := rulesOf(v.head.Settings()), v.head.Authority(), v.head.TagSets()
		answer := control.Rules{Version: set.Version(), Mode: set.Mode.String(), File: set.File(authority), Tags: []control.TagUse{}, Untagged: held[""]}
		for _, tag := range set.Tags {
			answer.Tags = append(answer.Tags, control.TagUse{Name: tag.Name, Granters: rules.SignerNames(authority, tag.Granters)})
		}
		for tags, count := range held {
			for _, id := range tags.Numbers() {
				answer.Tags[id].Machines += count
			}
		}
		slices.SortFunc(answer.Tags, func(a, b control.TagUse) int { return cmp.Compare(a.Name, b.Name) })
		return answer, nil
	}, nil
}

// An outlook is the roster's machines before and after a change. The places index the members by slot.
type outlook struct {
	members []rules.Member
	places  map[uint32]int
}

// outlook returns a pass over the roster, in which no machine changes yet.
func (v View) outlook() func() outlook {
	credentials := v.Ledger.Credentials()
	return func() outlook {
		f := outlook{places: map[uint32]int{}}
		for k := range credentials {
			m := rules.Machine{Tags: v.tagsOf(k.Slot), Depot: k.Depot}
			f.places[k.Slot], f.members = len(f.members), append(f.members, rules.Member{Name: k.Name, Before: m, After: m})
		}
		return f
	}
}

// preview says who gains and loses access. A stand-in has only the hash of its depot, so it first takes the name that has that hash.
func (f outlook) preview(current, next *rules.Set) []string {
	depots := slices.Concat(current.Depots(), next.Depots())
	for _, m := range f.members {
		depots = append(depots, m.Before.Depot, m.After.Depot)
	}
	slices.Sort(depots)
	named := map[string]string{}
	for _, depot := range slices.Compact(depots) {
		named[trust.UnknownDepot(trust.DepotOf(depot))] = depot
	}
	for i := range f.members {
		m := &f.members[i]
		m.Before.Depot, m.After.Depot = cmp.Or(named[m.Before.Depot], m.Before.Depot), cmp.Or(named[m.After.Depot], m.After.Depot)
	}
	return rules.Preview(current, next, f.members)
}

// depotCheck returns what refuses a depot that has no machine, that no rule names, and that the operator has not called new.
func (f outlook) depotCheck(current *rules.Set, fresh []string) func(depot string) error {
	known := map[string]bool{}
	for _, depot := range slices.Concat(current.Depots(), fresh) {
		known[trust.FoldName(selection.Composed(depot))] = true
	}
	for _, m := range f.members {
		known[trust.FoldName(m.Before.Depot)] = true
	}
	return func(depot string) error {
		if known[trust.FoldName(depot)] || known[trust.UnknownDepot(trust.DepotOf(depot))] { // a recovery may have lost its name
			return nil
		}
		return fmt.Errorf("no machine is in the depot %.70q; if that is no slip, pass it to --new-depot", depot)
	}
}

// checkTests runs a Set's tests on the tags that the machines have after the change, and names machines for which one fails.
// If there are fresh sets of tags, it tries only the pairs with one of those, so that an earlier failure can be mended.
func (f outlook) checkTests(set *rules.Set, fresh ...roster.Tags) error {
	holders := map[roster.Tags]string{}
	for _, m := range slices.Backward(f.members) {
		holders[m.After.Tags] = m.Name
	}
	err := set.Check(slices.Collect(maps.Keys(holders)), fresh...)
	if failure, is := errors.AsType[*rules.Failure](err); is && failure.Caller != "" && holders[failure.Caller] != "" && holders[failure.Callee] != "" {
		return fmt.Errorf("%w (such as %q and %q)", err, holders[failure.Caller], holders[failure.Callee])
	}
	return err
}

// refuseBrokenTest is for tags that would defeat a test of the current rules.
func refuseBrokenTest(err error) error {
	if err == nil {
		return nil
	}
	return control.Errorf(control.Refused, "those tags would break a test of the access rules: %v", err).
		WithHint("give other tags, or change the rules first; `meshlock rules show` has the tests")
}

// CheckTags refuses sets of tags that the network lacks, or with which a new machine would break a test.
func (v View) CheckTags(wanted [][]string) (Answer[control.None], error) {
	fresh := make([]roster.Tags, len(wanted))
	for i, names := range wanted {
		var err error
		if fresh[i], err = v.findTags(names); err != nil {
			return nil, err
		}
	}
	read := v.outlook()
	return func() (control.None, error) {
		return control.None{}, refuseBrokenTest(read().checkTests(rulesOf(v.head.Settings()), fresh...))
	}, nil
}

func (v View) findTags(names []string) (roster.Tags, error) {
	tags, err := v.head.Settings().FindTags(names)
	if err != nil {
		return "", control.Errorf(control.Invalid, "%v", err).WithHint("`meshlock rules tags` lists the tags")
	}
	return tags, nil
}

// CheckReplaces refuses an edit that was compiled against other rules than the head's, unless it changes nothing.
func (v View) CheckReplaces(edit *proposal.Access) error {
	if edit == nil || edit.Replaces == "" {
		return nil
	}
	next, _ := rules.Decode(edit.Tags, edit.Rules)
	if now := rulesOf(v.head.Settings()).Version(); now != edit.Replaces && now != next.Version() {
		return refuseFile(rules.ErrStale)
	}
	return nil
}

// CompileRules checks a file against the network's signers, depots and machines.
func (v View) CompileRules(q control.RulesFile) (Answer[control.CompiledRules], error) {
	read := v.outlook()
	return func() (compiled control.CompiledRules, _ error) {
		current, f := rulesOf(v.head.Settings()), read()
		file, next, err := CompileFile(q, current, v.head.Authority())
		if err != nil {
			return compiled, err
		}
		opened := *current // no machine's tags may keep an emergency from opening the network
		opened.Mode = rules.Report
		if err := cmp.Or(file.CheckRoom(next, *v.head.Settings()), file.CheckDepots(f.depotCheck(current, q.NewDepots))); err != nil {
			return compiled, refuseFile(err)
		} else if err := f.checkTests(next); err != nil && next.Version() != opened.Version() {
			return compiled, refuseFile(file.Locate(err))
		}
		compiled = control.SummaryOf(next)
		compiled.Edit = &proposal.Access{Replaces: current.Version(), Tags: next.Tags, Rules: next.Encode()}
		if compiled.Does = rules.Describe(current, next, v.head.Authority()); len(compiled.Does) > 0 {
			compiled.Access = f.preview(current, next)
		}
		return compiled, nil
	}, nil
}

// CompileFile makes the checks that need no roster. Without an authority, it takes the file's word for the signers and the version.
func CompileFile(q control.RulesFile, current *rules.Set, authority *trust.Authority) (*rules.File, *rules.Set, error) {
	file, err := rules.Parse(q.Saved)
	if err != nil {
		return nil, nil, refuseFile(err)
	}
	if file.Mode = cmp.Or(q.Mode, file.Mode); authority == nil {
		file.Replaces = ""
	}
	next, err := file.Compile(current, authority)
	if err != nil {
		return nil, nil, refuseFile(err)
	}
	return file, next, nil
}

func refuseFile(err error) error {
	if _, failed := errors.AsType[*rules.Failure](err); failed || errors.Is(err, trust.ErrBadSettings) {
		return control.Errorf(control.Refused, "%v", err)
	} else if errors.Is(err, rules.ErrStale) {
		return control.Errorf(control.Refused, "%v", err).WithHint("`meshlock rules show` prints the current rules; make your change in those")
	}
	return control.Errorf(control.Invalid, "%v", err).WithHint("`meshlock rules --help` has an example")
}

// ChangesAccess reports whether a proposal changes the access rules or amends machines.
func ChangesAccess(p *proposal.Proposal) bool {
	change := p.Change()
	return len(p.Amends()) > 0 || change != nil && change.Settings != nil && change.Settings.AccessRules != p.Summary().Extension.Settings.AccessRules
}

// AccessPreview says who would gain and lose access, if a verified proposal were sealed next.
func (v View) AccessPreview(p *proposal.Proposal) Answer[[]string] {
	read := v.outlook()
	return func() ([]string, error) {
		current, f := rulesOf(v.head.Settings()), read()
		next := current
		if change := p.Change(); change != nil && change.Settings != nil {
			next = rulesOf(change.Settings)
		}
		v.amend(f, p.Amends())
		lines := f.preview(current, next)
		if err := f.checkTests(next); err != nil {
			lines = append(lines, fmt.Sprintf("A TEST FAILS for the tags that machines have: %v. What a test denies is refused anyway.", err))
		}
		return lines, nil
	}
}
