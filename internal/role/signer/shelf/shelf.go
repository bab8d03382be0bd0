// Package shelf stores the proposals that a signer holds, and the latest that the log has settled.
//
// It holds no key, and decides nothing. Package approve says what goes on the shelf and what comes off it.
package shelf

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/role/signer/rows"
	"meshlock/internal/role/signer/view"
)

const (
	// MaxCharged bounds the proposals of one signer. Each is charged to a signer that approved it, so a stolen one can crowd out only its own.
	MaxCharged         = 256
	maxChargedMachines = 100_000
	// The log does not name proposals. So a signer keeps the latest that were settled, and a command can be repeated with their IDs.
	// Above the first number it keeps only as many as two signers may have open.
	keptConcluded, mostConcluded = 64, 2 * MaxCharged
)

// ErrNoProposal reports an ID that names no proposal held here.
var ErrNoProposal = errors.New("this signer holds no such proposal")

// A Shelf has one signer's proposals.
type Shelf struct {
	view *view.View
	// Both have the oldest first.
	open, concluded []*Held
	// outdated are those of an earlier release that can no longer be approved. They stay until the switch, since a server may go back to that release.
	outdated []*Held
}

// Open loads the proposals.
func Open(v *view.View) (*Shelf, error) {
	s := &Shelf{view: v}
	if err := migrate.DropPardons(v.Disk, rows.Proposals); err != nil {
		return nil, err
	}
	open, openErr := rows.Load[Held](v.Disk, rows.Proposals)
	concluded, concludedErr := rows.Load[Held](v.Disk, rows.Concluded)
	if err := errors.Join(openErr, concludedErr); err != nil {
		return nil, err
	}
	var batch kv.Batch
	if err := v.Disk.Scan([]byte(rows.Proposals), kv.PrefixEnd([]byte(rows.Proposals)), func(key, _ []byte) bool {
		h := open[0]
		if open = open[1:]; h.Outdated() && !v.Head().Authority().HasTickets() {
			h.Proof, h.Hash = v.Head().Epochs, h.Digest()
			s.outdated = append(s.outdated, h)
			return true
		} else if h.Outdated() || h.rebase(v) != nil {
			v.Env.Log().Warn("dropped a stored proposal that can no longer be approved; propose it again if it is still wanted")
			batch.Delete(slices.Clone(key))
			return true
		}
		if s.open = append(s.open, h); string(key) != string(h.row()) { // earlier releases had other digests
			batch.Delete(slices.Clone(key))
			batch.Set(h.row(), codec.Encode(h))
		}
		return true
	}); err != nil {
		return nil, err
	}
	v.Disk.Put(&batch)
	slices.SortFunc(s.open, func(a, b *Held) int { return cmp.Compare(a.order, b.order) })
	s.concluded = slices.DeleteFunc(concluded, func(h *Held) bool { return h.Outdated() || h.rebase(v) != nil })
	return s, nil
}

// All returns the proposals that the log has yet to settle, with the discarded ones, the oldest first.
func (s *Shelf) All() []*Held { return slices.Clone(s.open) }

// Listed is All without the discarded ones.
func (s *Shelf) Listed() []*Held {
	return slices.DeleteFunc(s.All(), func(h *Held) bool { return h.Discarded })
}

// Outdated returns the proposals of an earlier release that must be made again.
func (s *Shelf) Outdated() []*Held {
	if s.view.Head().Authority().HasTickets() {
		return nil
	}
	return s.outdated
}

// Get returns one of All, or nil.
func (s *Shelf) Get(digest trust.Hash) *Held {
	if at := slices.IndexFunc(s.open, func(h *Held) bool { return h.Hash == digest }); at >= 0 {
		return s.open[at]
	}
	return nil
}

// Find returns the one proposal, held or lately settled, whose ID starts with a prefix.
func (s *Shelf) Find(prefix string) (*proposal.Proposal, error) {
	var found *Held
	for _, h := range slices.Concat(s.concluded, s.open, s.outdated) {
		if prefix == "" || !strings.HasPrefix(h.ID(), strings.ToLower(prefix)) {
			continue
		}
		if found != nil && found.Hash != h.Hash {
			return nil, fmt.Errorf("more than one proposal starts with %q", prefix)
		}
		found = h
	}
	if found == nil {
		return nil, fmt.Errorf("%w: %q", ErrNoProposal, prefix)
	}
	return found.Copy(), nil
}

// Full reports whether a new proposal would take a signer's listed ones over a limit.
func (s *Shelf) Full(fresh *Held, charged trust.SignerID) bool {
	return overCharged(s.Listed(), fresh, charged)
}

func overCharged(held []*Held, fresh *Held, charged trust.SignerID) bool {
	count, machines := 0, 0
	for _, h := range held {
		if h.charged == charged {
			count, machines = count+1, machines+h.countMachines()
		}
	}
	return count >= MaxCharged || count > 0 && machines+fresh.countMachines() > maxChargedMachines
}

// Add puts up a new proposal, and returns those of the same signer that have made way for it. Call Save once it is ready.
func (s *Shelf) Add(fresh *Held, charged trust.SignerID) (evicted []*Held) {
	for overCharged(s.open, fresh, charged) {
		own := slices.DeleteFunc(s.All(), func(h *Held) bool { return h.charged != charged })
		oldest := own[max(0, slices.IndexFunc(own, func(h *Held) bool { return h.Discarded }))]
		s.Remove(oldest)
		evicted = append(evicted, oldest)
	}
	if fresh.charged = charged; len(s.open) > 0 {
		fresh.order = s.open[len(s.open)-1].order + 1
	}
	s.open = append(s.open, fresh)
	return evicted
}

// Save stores a proposal as it is now, if it is on the shelf.
func (s *Shelf) Save(h *Held) {
	if slices.Contains(s.open, h) {
		rows.Put(s.view.Disk, h.row(), h)
	}
}

// Remove forgets a proposal. If a crash undoes that, it is removed again.
func (s *Shelf) Remove(h *Held) {
	s.open = slices.DeleteFunc(s.open, func(other *Held) bool { return other == h })
	rows.Delete(s.view.Disk, h.row())
	rows.Delete(s.view.Disk, rows.Key(rows.Proposers, h.Hash))
}

// Conclude takes down a proposal that the log has settled, and keeps it for a while.
func (s *Shelf) Conclude(h *Held) {
	s.open = slices.DeleteFunc(s.open, func(other *Held) bool { return other == h })
	s.keepCutOffs(h)
	kept := &Held{Proposal: *h.Copy(), Hash: h.Hash, Discarded: h.Discarded}
	if n := len(s.concluded); n > 0 {
		kept.order = s.concluded[n-1].order + 1
	}
	var batch kv.Batch
	machines := kept.countMachines()
	for _, other := range s.concluded {
		machines += other.countMachines()
	}
	for len(s.concluded) >= mostConcluded || len(s.concluded) >= keptConcluded && machines > 2*maxChargedMachines {
		machines -= s.concluded[0].countMachines()
		batch.Delete(s.concluded[0].concludedRow())
		s.concluded = slices.Delete(s.concluded, 0, 1)
	}
	batch.Set(kept.concludedRow(), codec.Encode(kept))
	batch.Delete(h.row())
	s.view.Disk.Put(&batch)
	s.concluded = append(s.concluded, kept)
}

// Concluded returns the proposals that were lately settled, and not discarded, the oldest first.
func (s *Shelf) Concluded() []*Held {
	return slices.DeleteFunc(slices.Clone(s.concluded), func(h *Held) bool { return h.Discarded })
}

// DiscardConcluded takes a proposal out of Concluded. Find still has it.
func (s *Shelf) DiscardConcluded(digest trust.Hash) {
	for _, h := range s.concluded {
		if h.Hash == digest {
			h.Discarded = true
			rows.Put(s.view.Disk, h.concludedRow(), h)
		}
	}
}

func (h *Held) row() []byte { return rows.Key(rows.Proposals, h.Hash) }

func (h *Held) concludedRow() []byte {
	return binary.BigEndian.AppendUint64([]byte(rows.Concluded), h.order)
}

// NoteProposer remembers the signer whose approval a proposal came with, alone. The log holds approvals in no telling order.
func (s *Shelf) NoteProposer(h *Held, id trust.SignerID) {
	if h.Change() == nil {
		rows.Put(s.view.Disk, rows.Key(rows.Proposers, h.Hash), signerNumber(&id))
	}
}

// Proposer returns who proposed an approved update, if this signer knows. Any goroutine may call it.
func (s *Shelf) Proposer(u *trust.Update) (id trust.SignerID, known bool) {
	key := migrate.ProposedRevocation(u.Targets)
	if u.Warrant != nil {
		key = u.Warrant.Hash()
	}
	row, err := s.view.Disk.Get(rows.Key(rows.Proposers, key))
	known = err == nil && codec.Decode(row, signerNumber(&id)) == nil
	return id, known
}

func signerNumber(id *trust.SignerID) codec.Func { return func(c *codec.Coder) { codec.Uint(c, id) } }
