package motive

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// Day is the span of a permit's daily limits.
const Day = 24 * time.Hour

// Shares follows the log's records of one shared permit, and says how many uncharged machines each signer may act on with no quorum.
//
// A share changes only by its signer's own sealed trust.Charge, which lists all that the signer has done. The share is then an equal part of
// what the day has left. So a head bounds what every signer can do at that head or a lower one, and an issuer that has
// sealed nothing since an acceptance keeps the whole limit. Each blank entry of a charge asks the others to leave room for one machine.
type Shares struct {
	limit uint64
	// sharers are the issuer and then the acceptors. It only grows.
	sharers []trust.SignerID
	words   map[trust.SignerID]word
	// charged has the counts of the latest day that a charge names, and total their sum.
	day     time.Time
	charged map[[8]byte]uint32
	total   uint64
}

// A word is what a signer's last record has settled.
type word struct {
	// known is how many of the sharers came before it.
	known int
	// left is what the day had left for shares, and wanted the room that the signer asked for.
	left, wanted uint64
}

func newShares(issuer trust.SignerID, limit uint64) *Shares {
	return &Shares{limit: limit, sharers: []trust.SignerID{issuer}, words: map[trust.SignerID]word{issuer: {known: 1, left: limit}}}
}

func (s *Shares) accept(id trust.SignerID) {
	s.sharers = append(s.sharers, id)
	s.words[id] = s.nextWord(id)
}

func (s *Shares) charge(id trust.SignerID, k *trust.Charge) {
	if day := time.Unix(int64(k.Time), 0).Truncate(Day); day.After(s.day) {
		*s = *s.on(day)
	}
	wanted := uint64(0)
	for _, m := range k.Machines {
		if had := s.charged[m.Identity]; m.Count > had {
			s.charged[m.Identity], s.total = m.Count, s.total+uint64(m.Count-had)
		} else if m.Count == 0 {
			wanted++
		}
	}
	if full := len(k.Machines) == trust.MaxItems; full && wanted == 0 {
		return // the list goes on in the next charge
	} else if full {
		wanted = s.limit
	}
	next := s.nextWord(id)
	next.wanted = wanted
	s.words[id] = next
}

// on returns the shares of a day. As in the log, a date that goes back earns no new day.
func (s *Shares) on(day time.Time) *Shares {
	if !day.After(s.day) {
		return s
	}
	next := &Shares{limit: s.limit, sharers: s.sharers, words: map[trust.SignerID]word{}, day: day, charged: map[[8]byte]uint32{}}
	for id, w := range s.words {
		next.words[id] = word{known: w.known, left: s.limit}
	}
	return next
}

func (s *Shares) nextWord(id trust.SignerID) word {
	taken := s.total
	for other, w := range s.words {
		if other != id {
			taken += w.wanted
		}
	}
	return word{known: len(s.sharers), left: s.limit - min(taken, s.limit)}
}

// share divides among the signers that remain, so a removal frees the removed signer's share.
func (s *Shares) share(w word, authority *trust.Authority) uint64 {
	active := slices.DeleteFunc(slices.Clone(s.sharers[:w.known]), func(id trust.SignerID) bool { return authority.Active(id) == nil })
	return w.left / uint64(max(1, len(active)))
}

// Of returns a signer's share.
func (s *Shares) Of(id trust.SignerID, authority *trust.Authority) uint64 {
	if authority.Active(id) == nil {
		return 0
	}
	return s.share(s.words[id], authority)
}

// Wanted returns the room that a signer's last charge asks for.
func (s *Shares) Wanted(id trust.SignerID) uint64 { return s.words[id].wanted }

// Knows reports whether a signer has sealed a record since another's acceptance.
func (s *Shares) Knows(id, acceptor trust.SignerID) bool {
	return slices.Contains(s.sharers[:s.words[id].known], acceptor)
}

// Owes reports whether a signer that shares the permit should charge: to make room, or to take back room that is no longer wanted.
// A charge ends the signer's own request for room, so a signer that has one takes nothing back.
func (s *Shares) Owes(id trust.SignerID, authority *trust.Authority) bool {
	last, shares := s.words[id]
	has, due := s.share(last, authority), s.share(s.nextWord(id), authority)
	return shares && (last.known < len(s.sharers) || due < has || due > has && last.wanted == 0)
}

// A ShareBook has the Shares of each permit that has an acceptance.
type ShareBook struct {
	read   int
	shares map[trust.PublicKey]*Shares
}

// Follow reads the ledger's new records, and returns the permits whose shares those change.
func (b *ShareBook) Follow(records []*trust.Logged, registry *trust.Registry) (changed []trust.PublicKey) {
	if b.shares == nil {
		b.shares = map[trust.PublicKey]*Shares{}
	}
	for _, logged := range records[b.read:] {
		var key trust.PublicKey
		switch record := logged.Record.(type) {
		case *trust.Acceptance:
			key = record.Permit
			if issue := registry.Find(key); issue != nil && b.shares[key] == nil {
				b.shares[key] = newShares(issue.Signer, uint64(issue.Record.(*trust.Permit).RevocationsPerDay))
			}
			if b.shares[key] != nil {
				b.shares[key].accept(logged.Signer)
			}
		case *trust.Charge:
			if key = record.Permit; b.shares[key] != nil {
				b.shares[key].charge(logged.Signer, record)
			}
		}
		if b.shares[key] != nil && !slices.Contains(changed, key) {
			changed = append(changed, key)
		}
	}
	b.read = len(records)
	return changed
}

// On returns a permit's shares for the day that begins at a time, or nil if it is not shared.
func (b *ShareBook) On(permit trust.PublicKey, day time.Time) *Shares {
	if b.shares[permit] == nil {
		return nil
	}
	return b.shares[permit].on(day)
}
