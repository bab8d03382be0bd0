// Package notes is the part of a signer that logs why machines were revoked, for whom, and at which permit's request.
//
// A denial has no room for that, and must not wait for it. So a note is a record of its own, which follows
// the denial and is usually sealed in the next block. A Book keeps each note on the signer's disk until the log has it,
// so a revocation that is made during an outage keeps its note through a restart. So does one that is made before
// the log has switched to the rules that have records.
//
// The package holds no key. Like the signer it is a reactor: call its methods only from the Env's callbacks.
package notes

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// rowPrefix starts the rows of unsealed notes, by their hash.
const rowPrefix = "Sn"

// A Motive is what a note says. The zero Motive says nothing.
type Motive struct {
	Reason string `json:"reason,omitempty"`
	// Actor is the person or system for whom the machines were revoked, in the caller's words.
	Actor string `json:"actor,omitempty"`
	// Permit is the key of the permit that asked, or zero.
	Permit trust.PublicKey `json:"permit,omitzero"`
}

// MotiveOf returns what a note says.
func MotiveOf(n *trust.Note) Motive { return Motive{n.Reason, n.Actor, n.Permit} }

// Check says why the log could not hold the motive, if so.
func (m Motive) Check() error {
	if len(m.Reason) > trust.MaxReason || !utf8.ValidString(m.Reason) {
		return fmt.Errorf("a reason must be at most %d bytes of UTF-8", trust.MaxReason)
	}
	if len(m.Actor) > trust.MaxActor || !utf8.ValidString(m.Actor) {
		return fmt.Errorf("an actor must be at most %d bytes of UTF-8", trust.MaxActor)
	}
	return nil
}

// Signer is all that this package may ask of the signer.
type Signer interface {
	// ID returns the signer's number, or why it has none.
	ID() (trust.SignerID, error)
	// Submit calls done with the receipt. An update that is already waiting is not added again.
	Submit(u trust.Update, done func(ledger.Receipt, error))
	// AwaitSaved calls done once a majority of replicas has stored the log up to a height.
	AwaitSaved(height uint64, done func(error))
}

// A Book holds one signer's notes until they are sealed.
type Book struct {
	ledger *ledger.Live
	signer Signer
	// unsaved are the notes on their way to the replicas' disks, oldest first. Latest has the newest of them about each machine.
	unsaved []*trust.Note
	latest  map[trust.PublicKey]*writing
	// holding is set until the log can take notes. Meanwhile they are only stored.
	holding bool
	// dayBegan is a height below which no note counts against a daily limit, or 0 until that is first asked.
	dayBegan uint64
}

// A writing is one unsaved note, and the requests that wait for it.
type writing struct {
	*trust.Note
	waiters []func(ledger.Receipt, error)
	failure error
}

// Open submits again the notes that a restart interrupted, unless the log has them by now.
func Open(l *ledger.Live, signer Signer) (*Book, error) {
	var stored []*trust.Note
	var damage error
	err := l.Disk.Scan([]byte(rowPrefix), kv.PrefixEnd([]byte(rowPrefix)), func(key, row []byte) bool {
		note := new(trust.Note)
		if codec.Decode(bytes.Clone(row), note) != nil || !bytes.Equal(key, rowOf(note)) {
			damage = fmt.Errorf("%w: row %x", ledger.ErrDamaged, key)
		}
		stored = append(stored, note)
		return damage == nil
	})
	if err := errors.Join(err, damage); err != nil {
		return nil, err
	}
	b := &Book{ledger: l, signer: signer, latest: map[trust.PublicKey]*writing{}, holding: !l.State().Authority().HasRecords()}
	return b, b.resume(stored)
}

// Inherit takes on the unsealed notes of the process's last Book, whose disk may have taken no writes.
func (b *Book) Inherit(last *Book) error { return b.resume(last.unsaved) }

// Advanced follows each new head, which may be the first that can take notes.
func (b *Book) Advanced() error {
	if !b.holding || !b.ledger.State().Authority().HasRecords() {
		return nil
	}
	held := b.unsaved
	b.holding, b.unsaved = false, nil
	clear(b.latest)
	return b.resume(held)
}

func (b *Book) resume(notes []*trust.Note) error {
	for _, note := range notes {
		news, err := b.isNews(note)
		switch {
		case err != nil:
			return err
		case news:
			b.submit(note)
		case !b.IsWriting(note.Machines[0].Identity):
			b.forget(note)
		}
	}
	return nil
}

// isNews reports whether a note changes the signer's last word about a machine, or is the first since one of them left.
func (b *Book) isNews(note *trust.Note) (bool, error) {
	if unsaid, err := b.Unsaid(note.Machines, MotiveOf(note)); err != nil || len(unsaid) > 0 {
		return true, err
	}
	machines, err := b.ledger.Machines(note.Machines)
	for _, m := range machines {
		if hasLeft(m) && !b.IsWriting(m.Identity) {
			if noted, err := b.ledger.NotedSinceLeaving(m); err != nil || !noted {
				return true, err
			}
		}
	}
	return false, err
}

func hasLeft(m ledger.Machine) bool { return m.End != nil && m.End.Kind == trust.KindLeave }

// Unsaved returns the machines of the notes that the log may still lack.
func (b *Book) Unsaved() (machines []trust.Target) {
	for _, note := range b.unsaved {
		machines = append(machines, note.Machines...)
	}
	return machines
}

func rowOf(note *trust.Note) []byte {
	hash := trust.HashOf("unsealed note", note)
	return append([]byte(rowPrefix), hash[:]...)
}

// Latest returns the signer's last word about a machine, whether or not that is sealed.
func (b *Book) Latest(identity trust.PublicKey) (Motive, error) {
	if w := b.latest[identity]; w != nil {
		return MotiveOf(w.Note), nil
	}
	id, unnumbered := b.signer.ID()
	logged, err := b.ledger.Notes(identity)
	for _, note := range slices.Backward(logged) {
		if unnumbered == nil && note.Signer == id {
			return MotiveOf(note.Record.(*trust.Note)), nil
		}
	}
	return Motive{}, err
}

// Unsaid returns those of some machines about which the signer's last word is not the motive.
func (b *Book) Unsaid(machines []trust.Target, motive Motive) (news []trust.Target, _ error) {
	for _, m := range machines {
		latest, err := b.Latest(m.Identity)
		if err != nil {
			return nil, err
		}
		if latest != motive {
			news = append(news, m)
		}
	}
	return news, nil
}

// Write logs a motive for some machines, however many. Await tells when that is saved.
func (b *Book) Write(machines []trust.Target, motive Motive) error {
	for chunk := range slices.Chunk(machines, trust.MaxItems) {
		w := b.submit(&trust.Note{Machines: slices.Clone(chunk), Reason: motive.Reason, Actor: motive.Actor, Permit: motive.Permit})
		if w.failure != nil {
			return w.failure
		}
	}
	return nil
}

// IsWriting reports whether a note about a machine has yet to be saved.
func (b *Book) IsWriting(identity trust.PublicKey) bool { return b.latest[identity] != nil }

// Await calls done once a majority of replicas has stored the notes about some machines, or with the first failure.
// While the log cannot take notes, it waits only for the signer's own disk.
func (b *Book) Await(machines []trust.Target, done func(error)) {
	at := slices.IndexFunc(machines, func(m trust.Target) bool { return b.IsWriting(m.Identity) })
	if at < 0 {
		done(nil)
		return
	}
	if b.holding {
		b.ledger.Disk.Then("", func() { done(nil) })
		return
	}
	w := b.latest[machines[at].Identity]
	w.waiters = retry.Add(w.waiters, func(_ ledger.Receipt, err error) {
		if err != nil {
			done(err)
			return
		}
		b.Await(machines[at+1:], done)
	})
}

func (b *Book) submit(note *trust.Note) *writing {
	var batch kv.Batch
	batch.Set(rowOf(note), codec.Encode(note))
	b.ledger.Disk.Put(&batch)
	w := &writing{Note: note}
	b.unsaved = append(b.unsaved, note)
	for _, m := range note.Machines {
		b.latest[m.Identity] = w
	}
	if b.holding {
		return w
	}
	b.signer.Submit(trust.NewRecord(note), func(receipt ledger.Receipt, err error) {
		if err != nil {
			b.finish(w, err)
			return
		}
		b.signer.AwaitSaved(receipt.Head.Height, func(err error) { b.finish(w, err) })
	})
	return w
}

func (b *Book) finish(w *writing, err error) {
	b.forget(w.Note)
	for _, m := range w.Machines {
		if b.latest[m.Identity] == w {
			delete(b.latest, m.Identity)
		}
	}
	w.failure = err
	retry.Tell(w.waiters, ledger.Receipt{}, err)
}

func (b *Book) forget(note *trust.Note) {
	var batch kv.Batch
	batch.Delete(rowOf(note))
	b.ledger.Disk.Put(&batch)
	b.unsaved = slices.DeleteFunc(b.unsaved, func(other *trust.Note) bool { return other == note })
}
