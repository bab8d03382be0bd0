package query

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// A search is the machines that one text could mean.
type search struct {
	text  string
	found []ledger.Machine
	// named is set once a machine of that name has been found, and byLastName if that one has gone.
	named, byLastName bool
	// vacated is a mesh address that no machine has now, until its last holder is found.
	vacated roster.Host
	// predecessor is the last revoked machine that had the name or mesh address before the machine that was found.
	predecessor *ledger.Machine
	// lostPredecessor is set if such a machine may have gone in lost blocks, and left no name.
	lostPredecessor bool
}

func (s *search) add(m ledger.Machine) {
	if m.Credential != nil && !slices.ContainsFunc(s.found, func(f ledger.Machine) bool { return f.Identity == m.Identity }) {
		s.found = append(s.found, m)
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
		searches[i].text = text
		if settled, err := v.lookUp(&searches[i]); err != nil {
			return nil, err
		} else if !settled && (!q.Current || isKeyPrefix(text)) {
			open = append(open, &searches[i])
		}
		if found := searches[i].found; len(found) == 1 && found[0].End == nil {
			current = append(current, &searches[i])
		}
	}
	if err := v.unloggedPredecessors(current); err != nil {
		return nil, err
	}
	findPredecessors, findLost := v.predecessors(current), v.lostPredecessors(current)
	finish, findNameless := v.scan(open), func() ([]ledger.Machine, error) { return nil, nil }
	if slices.ContainsFunc(searches, func(s search) bool { return len(s.found) == 0 }) {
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
		switch len(s.found) {
		case 0:
			resolutions[i].Problem = fmt.Sprintf("no machine has the name, key or mesh address %q", s.text)
			if v.Furthest != v.head {
				resolutions[i].Problem += "; one that joined in the lost blocks is known only by its mesh address"
			}
			if _, isAddress := hostIn(s.text); len(nameless) > 0 && !isAddress {
				resolutions[i].Doubt = fmt.Sprintf("%q may be one of %s", s.text, namelessText(nameless))
				resolutions[i].Problem = "this log lacks the name or key, and " + resolutions[i].Doubt
			}
		case 1:
			resolutions[i].Machine = new(describe(v.acrossGap(s.found[0])))
			resolutions[i].LostPredecessor = s.lostPredecessor
			if s.predecessor != nil {
				resolutions[i].Predecessor = new(v.Describe(*s.predecessor))
			}
			if m := s.found[0]; s.byLastName && len(nameless) > 0 && m.End.Height <= lastLost {
				resolutions[i].Doubt = fmt.Sprintf("the last known %q has gone, but its name may have passed to one of %s", s.text, namelessText(nameless))
			}
		default:
			others := ""
			if more := len(s.found) - 2; more > 0 {
				others = fmt.Sprintf(" or %d more", more)
			}
			resolutions[i].Problem = fmt.Sprintf("%q could be %s (identity %s) or %s (identity %s)%s; give the whole identity",
				s.text, s.found[0].Name, s.found[0].Identity, s.found[1].Name, s.found[1].Identity, others)
		}
		if _, isAddress := hostIn(s.text); isAddress && v.Shown > v.Furthest.Height() {
			if resolutions[i].Early = true; len(s.found) == 0 {
				resolutions[i].Problem = fmt.Sprintf("this server cannot tell yet who has %s: height %d is sealed, and no node has given its roster", s.text, v.Shown)
			}
		}
	}
	return resolutions
}

// lookUp uses the ledger's indexes, and reports whether that settles the search.
func (v View) lookUp(s *search) (settled bool, err error) {
	var holders []ledger.Machine
	key, whole := parseKey(s.text)
	if whole {
		holders, err = v.Ledger.ByKey(key)
	} else if isKeyPrefix(s.text) {
		holders, err = v.Ledger.ByOldKey(strings.ToLower(s.text))
	}
	for _, m := range holders {
		s.add(m)
	}
	// A whole key is too long for a name in hexadecimal, but not in base64.
	if err != nil || whole && len(s.text) > trust.MaxName {
		// After a recovery, a pass may find the identity in its other form.
		return len(s.found) > 0 || v.head.Summary.Recovered()+v.lastLost() == 0, err
	}
	for _, m := range v.Ledger.Named(s.text) {
		s.add(m)
		s.named = true
	}
	if host, ok := hostIn(s.text); ok {
		if m := v.atHost(host); m.Credential != nil {
			s.add(m)
		} else if !s.named {
			s.vacated = host
		}
	}
	return len(s.found) > 0 && !whole && !isKeyPrefix(s.text), nil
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
	find := v.Ledger.Search(ledger.Filter{Former: true, Also: func(m ledger.Machine) bool { return len(w.keyed(m))+len(w.named(m))+len(w.byHost[m.Host()]) > 0 }})
	return func() error {
		found, err := find()
		for _, m := range found {
			for _, s := range w.keyed(m) {
				if hasKeyPrefix(m, earlierOf(w.earlier, m), strings.ToLower(s.text)) {
					s.add(m)
				}
			}
			for _, s := range w.named(m) {
				if !s.named { // the latest to go comes first
					s.named, s.byLastName = true, true
					s.add(m)
				}
			}
			for _, s := range w.byHost[m.Host()] {
				if s.vacated != 0 {
					s.vacated = 0
					s.add(m)
				}
			}
		}
		return err
	}
}

// predecessors returns a pass over the former machines, for searches that have each found one current machine.
// It is needed only for a name or address that the ledger knows to have had a revoked holder.
func (v View) predecessors(searches []*search) (finish func() error) {
	byName, byHost := map[roster.NameHash][]*search{}, map[roster.Host][]*search{}
	for _, s := range searches {
		if host, isAddress := hostIn(s.text); isAddress && v.Ledger.MayHaveRevokedHost(host) {
			byHost[host] = append(byHost[host], s)
		}
		if name := trust.NameHashOf(s.text); s.named && v.Ledger.MayHaveRevokedName(name) {
			byName[name] = append(byName[name], s)
		}
	}
	if len(byName)+len(byHost) == 0 {
		return func() error { return nil }
	}
	concerned := func(m ledger.Machine) []*search {
		if m.End == nil {
			return nil
		}
		return slices.Concat(byName[m.NameHash()], byHost[m.Host()])
	}
	find := v.Ledger.Search(ledger.Filter{Former: true, Also: func(m ledger.Machine) bool { return len(concerned(m)) > 0 }})
	return func() error {
		revoked, err := find()
		for _, m := range slices.Backward(revoked) { // the latest to go comes last
			if m.End.Kind == trust.KindLeave {
				if meant, err := v.Ledger.NotedSinceLeaving(m); err != nil {
					return err
				} else if !meant {
					continue
				}
			}
			for _, s := range concerned(m) {
				s.predecessor = &m
			}
		}
		return err
	}
}

func hostIn(text string) (host roster.Host, ok bool) {
	address, err := netip.ParseAddr(text)
	if err != nil {
		return 0, false
	}
	return trust.HostOf(address)
}

// Means reports whether a text is a machine's name, mesh address or key. Earlier is a stand-in's last credential, or nil.
func Means(text string, k, earlier *trust.Credential) bool {
	prefix := strings.ToLower(text)
	if key, whole := parseKey(text); whole {
		prefix = hex.EncodeToString(key[:])
	}
	host, isAddress := hostIn(text)
	return k.HasName(text) || isAddress && host == k.Host() ||
		isKeyPrefix(prefix) && hasKeyPrefix(ledger.Machine{Credential: k}, earlier, prefix)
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
		if s.vacated != 0 {
			w.byHost[s.vacated] = append(w.byHost[s.vacated], s)
		}
		if isKeyPrefix(s.text) {
			digits, _ := hex.DecodeString(s.text[:minKeyDigits]) // they were just checked
			w.byStart[keyStart(digits)] = append(w.byStart[keyStart(digits)], s)
		}
	}
	return w
}

func (w wanted) keyed(m ledger.Machine) []*search {
	found := slices.Concat(w.byStart[keyStart(m.Identity[:])], w.byStart[keyStart(m.NodeKey[:])])
	if k := earlierOf(w.earlier, m); k != nil {
		found = slices.Concat(found, w.byStart[keyStart(k.Identity[:])], w.byStart[keyStart(k.NodeKey[:])])
	}
	return found
}

func (w wanted) named(m ledger.Machine) []*search {
	if m.End == nil {
		return nil
	}
	return w.byName[m.NameHash()]
}
