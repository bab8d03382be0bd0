package query

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// A search is the machines that one text could mean.
type search struct {
	Text
	candidates []Candidate
	// renamed are the machines that gave up the name for another.
	renamed []ledger.Renaming
	// predecessor is the last revoked machine that had the name or mesh address before the machine that was found.
	predecessor *ledger.Machine
	// lostPredecessor is set if such a machine may have gone in lost blocks, and left no name.
	lostPredecessor bool
}

func (s *search) add(fit Fit, machines ...ledger.Machine) {
	for _, m := range machines {
		if m.Credential == nil || fit == 0 {
			continue
		}
		if i := slices.IndexFunc(s.candidates, func(c Candidate) bool { return c.Identity == m.Identity }); i >= 0 {
			s.candidates[i].Fit |= fit
		} else {
			s.candidates = append(s.candidates, Candidate{m, fit})
		}
	}
}

// has reports whether a candidate fits in one of some ways.
func (s *search) has(fit Fit) bool {
	return slices.ContainsFunc(s.candidates, func(c Candidate) bool { return c.Fit&fit != 0 })
}

// forgetEarlierHolders keeps a name whose last holder was renamed from standing for a machine that had it before.
func (s *search) forgetEarlierHolders() {
	for i := range s.candidates {
		c := &s.candidates[i]
		if c.End != nil && slices.ContainsFunc(s.renamed, func(r ledger.Renaming) bool { return r.Height >= c.End.Height && r.Identity != c.Identity }) {
			c.Fit &^= byName
		}
	}
}

// Resolve finds the machine that each text names: by name, mesh address, or
// identity or node key. A name or address that has passed from one machine to another
// stands for the latest. A text that could mean two machines means neither.
func (v View) Resolve(texts []string) (Answer[[]control.Resolution], error) {
	describe := v.Describe
	if len(texts) <= control.MaxExplained {
		describe = v.explain
	}
	return v.resolve(control.LookUp{Texts: texts}, describe)
}

// LookUp is Resolve for a revocation, which must not wait for signatures to be verified again.
func (v View) LookUp(q control.LookUp) (Answer[[]control.Resolution], error) {
	return v.resolve(q, v.Describe)
}

func (v View) resolve(q control.LookUp, describe func(ledger.Machine) control.Machine) (Answer[[]control.Resolution], error) {
	searches := make([]search, len(q.Texts))
	var open, current []*search
	for i, text := range q.Texts {
		searches[i].Text = ReadText(text)
		if settled, err := v.lookUp(&searches[i]); err != nil {
			return nil, err
		} else if !settled && (!q.Current || searches[i].digits != "") {
			open = append(open, &searches[i])
		}
		if found := searches[i].candidates; len(found) == 1 && found[0].End == nil {
			current = append(current, &searches[i])
		}
	}
	findPredecessors, findLost := v.predecessors(current), v.lostPredecessors(current)
	finish, findNameless := v.scan(open), func() ([]ledger.Machine, error) { return nil, nil }
	if slices.ContainsFunc(searches, func(s search) bool { return !s.has(byName | byAddress | byIdentity) }) {
		findNameless = v.nameless()
	}
	lastLost := v.lastLost()
	return func() ([]control.Resolution, error) {
		if err := errors.Join(findPredecessors(), findLost(), finish()); err != nil {
			return nil, err
		}
		nameless, err := findNameless()
		return v.resolutions(searches, nameless, lastLost, describe), err
	}, nil
}

func (v View) resolutions(searches []search, nameless []ledger.Machine, lastLost uint64, describe func(ledger.Machine) control.Machine) []control.Resolution {
	resolutions := make([]control.Resolution, len(searches))
	for i, s := range searches {
		s.forgetEarlierHolders()
		found := Choose(s.candidates)
		switch len(found) {
		case 0:
			resolutions[i] = s.Refusal(found)
			if len(s.renamed) > 0 {
				last := slices.MaxFunc(s.renamed, func(a, b ledger.Renaming) int { return cmp.Compare(a.Height, b.Height) })
				resolutions[i].Problem += fmt.Sprintf("; its last holder, identity %s, has been renamed", last.Identity)
			}
			if v.Furthest != v.head {
				resolutions[i].Problem += "; one that joined in the lost blocks is known only by its mesh address"
			}
			if len(nameless) > 0 && s.host == 0 {
				resolutions[i].Doubt = fmt.Sprintf("%q may be one of %s", s.text, namelessText(nameless))
				resolutions[i].Problem = "this log lacks the name or key, and " + resolutions[i].Doubt
			}
		case 1:
			resolutions[i].Machine = new(describe(v.acrossGap(found[0])))
			resolutions[i].LostPredecessor = s.lostPredecessor
			if s.predecessor != nil {
				resolutions[i].Predecessor = new(v.Describe(*s.predecessor))
			}
			if m := found[0]; len(nameless) > 0 && m.End != nil && m.End.Height <= lastLost && m.HasName(s.text) {
				resolutions[i].Doubt = fmt.Sprintf("the last known %q has gone, but its name may have passed to one of %s", s.text, namelessText(nameless))
			} else if len(nameless) > 0 && s.MayBeAnothersIdentity(s.candidates) {
				resolutions[i].Doubt = fmt.Sprintf("%s is a node key of identity %s, but may also be the identity of one of %s", s.text, m.Identity, namelessText(nameless))
			}
		default:
			resolutions[i] = s.Refusal(found)
		}
		if s.host != 0 && v.Shown > v.Furthest.Height() {
			if resolutions[i].Early = true; len(found) == 0 {
				resolutions[i].Problem = fmt.Sprintf("this server cannot tell yet who has %s: height %d is sealed, and no node has given its roster", s.text, v.Shown)
			}
		}
	}
	return resolutions
}

// lookUp uses the ledger's indexes, and reports whether that settles the search.
func (v View) lookUp(s *search) (settled bool, err error) {
	var holders []ledger.Machine
	if s.isWholeKey() {
		var owner ledger.Machine
		if owner, err = v.Ledger.Identified(s.key); err == nil {
			s.add(byIdentity, owner)
			holders, err = v.Ledger.ByKey(s.key)
		}
	} else if s.digits != "" {
		holders, err = v.Ledger.ByOldKey(s.digits)
	}
	s.add(byKey, holders...)
	// A whole key is too long for a name in hexadecimal, but not in base64.
	if err != nil || s.isWholeKey() && len(s.text) > trust.MaxName {
		// After a recovery, a pass may find the identity in its other form.
		return s.has(byIdentity) || v.head.Summary.Recovered()+v.lastLost() == 0, err
	}
	s.add(byName, v.Ledger.Named(s.text)...)
	if s.host != 0 {
		s.add(byAddress, v.atHost(s.host))
	}
	s.renamed, err = v.Ledger.RenamedFrom(trust.NameHashOf(s.text))
	return len(s.candidates) > 0 && s.digits == "", err
}

// atHost returns the machine that has a mesh address. It gives a stand-in for one that joined in lost blocks.
func (v View) atHost(host roster.Host) (m ledger.Machine) {
	if k := v.Ledger.Directory().ByHost(host); k != nil {
		m = v.Ledger.InSlot(k.Slot)
	}
	if v.Furthest == v.head || m.Credential != nil && v.Furthest.Holds(m.Target()) {
		return m
	}
	if slot, found := v.Furthest.Locate(host); found {
		m.Credential = trust.StandIn(slot, v.Furthest.Roster.Entry(slot), v.Furthest.Height())
	}
	return m
}

// acrossGap gives its end to a machine that went in lost blocks.
func (v View) acrossGap(m ledger.Machine) ledger.Machine {
	if m.End == nil && v.Furthest.Gone(m.Target()) {
		m.End = &ledger.End{Kind: ledger.EndLost, Height: v.Furthest.Height()}
	}
	return m
}

// scan returns a pass over every machine, for the starts of keys, and the names and addresses of those that have gone.
func (v View) scan(searches []*search) (finish func() error) {
	if len(searches) == 0 {
		return func() error { return nil }
	}
	w := newWanted(searches, v.Ledger.Earlier())
	find := v.Ledger.Search(ledger.Filter{Former: true, OnlyFormer: len(w.byStart) == 0, Also: func(m ledger.Machine) bool { return len(w.mayFit(m)) > 0 }})
	return func() error {
		found, err := find()
		for _, m := range found {
			for _, s := range w.mayFit(m) {
				s.add(s.Fit(m.Credential, cmp.Or(earlierOf(w.earlier, m), m.Credential)), m)
			}
		}
		return err
	}
}

type keyStart = [minKeyDigits / 2]byte

// wanted finds the searches that a machine could answer.
type wanted struct {
	byName  map[roster.NameHash][]*search
	byStart map[keyStart][]*search
	byHost  map[roster.Host][]*search
	earlier map[uint32]*trust.Credential
}

func newWanted(searches []*search, earlier map[uint32]*trust.Credential) wanted {
	w := wanted{map[roster.NameHash][]*search{}, map[keyStart][]*search{}, map[roster.Host][]*search{}, earlier}
	for _, s := range searches {
		name := trust.NameHashOf(s.text)
		w.byName[name] = append(w.byName[name], s)
		if s.host != 0 {
			w.byHost[s.host] = append(w.byHost[s.host], s)
		}
		if s.digits != "" {
			digits, _ := hex.DecodeString(s.digits[:minKeyDigits]) // ReadText has checked them
			w.byStart[keyStart(digits)] = append(w.byStart[keyStart(digits)], s)
		}
	}
	return w
}

func (w wanted) mayFit(m ledger.Machine) []*search {
	found := slices.Concat(w.byStart[keyStart(m.Identity[:])], w.byStart[keyStart(m.NodeKey[:])])
	if k := earlierOf(w.earlier, m); k != nil {
		found = slices.Concat(found, w.byStart[keyStart(k.Identity[:])], w.byStart[keyStart(k.NodeKey[:])])
	}
	if m.End == nil { // the indexes have its name and address
		return found
	}
	if m.Nameless() { // it is listed under another name than its binding's
		found = append(found, w.byName[trust.NameHashOf(m.Name)]...)
	}
	return slices.Concat(found, w.byName[m.NameHash()], w.byHost[m.Host()])
}
