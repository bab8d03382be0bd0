package ledger

import (
	"encoding/binary"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A statement signs a trust.Motive: its permit, and the digest of its reason. The reason is sealed with
// the statement or after it, so the ledger indexes reasons by digest. It indexes machines by permit, for the permits' daily limits.

// ReasonIn returns the reason that an entry brings into the log, or nil.
func ReasonIn(e *trust.Entry) *trust.Reason {
	if reason, is := e.Update.Record.(*trust.Reason); is && e.Outcomes[0].Refusal == 0 {
		return reason
	}
	return e.Update.Reason
}

// putReason keeps the first copy of a reason, and marks a statement that comes before any.
func (w *writer) putReason(e *trust.Entry, height uint64, stored reader) {
	reason, digest := ReasonIn(e), e.Update.Motive().Reason
	if reason != nil {
		digest = reason.Digest()
	}
	if digest == (trust.Hash{}) || w.reasons[digest] {
		return
	}
	if known, _, _ := stored.reason(digest); known != nil { // a row that cannot be read is written again
		return
	}
	if reason == nil {
		w.put(binary.BigEndian.AppendUint64(motiveRows.key(digest[:]...), height), number(&height))
		return
	}
	if w.reasons == nil {
		w.reasons = map[trust.Hash]bool{}
	}
	w.reasons[digest] = true
	w.put(reasonRows.key(digest[:]...), &trust.Logged{Height: height, Signer: e.Update.Signer, Record: reason})
}

// Reason returns the reason with a digest and the first height that has it, or nil. Any goroutine may call it.
func (l *Ledger) Reason(digest trust.Hash) (_ *trust.Reason, height uint64, _ error) {
	return l.reason(digest)
}

func (r reader) reason(digest trust.Hash) (_ *trust.Reason, height uint64, _ error) {
	if digest == (trust.Hash{}) {
		return nil, 0, nil
	}
	var logged trust.Logged
	found, err := r.get(reasonRows.key(digest[:]...), &logged)
	if !found || err != nil {
		return nil, 0, err
	}
	reason, _ := logged.Record.(*trust.Reason)
	return reason, logged.Height, nil
}

// Unexplained returns the heights of the statements that were sealed before the reason with a digest.
func (l *Ledger) Unexplained(digest trust.Hash) (heights []uint64, err error) {
	err = l.scanUnder(motiveRows.key(digest[:]...), func(key, row []byte) error {
		heights = append(heights, 0)
		return decode(key, row, number(&heights[len(heights)-1]))
	})
	return heights, err
}

// Deciders returns the signers on whose word an update acts: its one signer, its approvers, or the voters of an end. A heal has none.
func Deciders(u *trust.Update) (ids []trust.SignerID) {
	if len(u.Approvals) == 0 && u.Kind != trust.KindHeal && u.Kind != trust.KindEnd {
		return []trust.SignerID{u.Signer}
	}
	for _, ballot := range u.Ballots {
		ids = append(ids, ballot.Signer)
	}
	for _, approval := range u.Approvals {
		ids = append(ids, approval.Signer)
	}
	return ids
}

// An Asked is a machine on which a signer has acted for a permit.
type Asked struct {
	Identity trust.PublicKey
	// Ticketed says that the signer spent a ticket to suspend it.
	Ticketed bool
}

// Code implements codec.Value. Without a ticket it is the bare identity, as earlier releases stored it.
func (a *Asked) Code(c *codec.Coder) {
	a.Identity.Code(c)
	if a.Ticketed || c.Decoding() && !c.AtEnd() {
		c.Bool(&a.Ticketed)
	}
}

// putAsked counts a machine against the permit of the update that acted on it.
func (w *writer) putAsked(u *trust.Update, identity trust.PublicKey, height uint64) {
	if permit := u.Motive().Permit; permit != (trust.PublicKey{}) {
		for _, signer := range Deciders(u) {
			asked := &Asked{identity, u.Hold != nil && u.Hold.Suspend}
			w.put(append(askedFrom(signer, permit, height), codec.Encode(asked)...), asked)
		}
	}
}

func askedBy(signer trust.SignerID, permit trust.PublicKey) []byte {
	return binary.BigEndian.AppendUint64(askedRows.key(permit[:]...), uint64(signer))
}

func askedFrom(signer trust.SignerID, permit trust.PublicKey, height uint64) []byte {
	return binary.BigEndian.AppendUint64(askedBy(signer, permit), height)
}

// AskedBy returns the machines on which a signer's statements and approvals have acted for a permit, from a height upward.
// A machine is listed for each block that acts on it.
func (l *Ledger) AskedBy(signer trust.SignerID, permit trust.PublicKey, from uint64) (asked []Asked, _ error) {
	err := l.scanTo(askedFrom(signer, permit, from), kv.PrefixEnd(askedBy(signer, permit)), func(key, row []byte) error {
		asked = append(asked, Asked{})
		return decode(key, row, &asked[len(asked)-1])
	})
	return asked, err
}
