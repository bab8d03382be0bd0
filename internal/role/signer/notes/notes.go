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
	"cmp"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// maxUnsaved bounds the notes that wait for the log.
const maxUnsaved = 4096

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

// Repeated returns the motive as a repeat of its request leaves it. What the repeat leaves out stays. A request
// by another permit or for another actor is no repeat, and changes nothing. An operator may repeat a permit's request.
func (m Motive) Repeated(by Motive) (_ Motive, isRepeat bool) {
	switch {
	case by.Permit != m.Permit && (by.Permit != trust.PublicKey{} || differ(m.Reason, by.Reason)), differ(m.Actor, by.Actor):
		return m, false
	default:
		return Motive{cmp.Or(by.Reason, m.Reason), cmp.Or(by.Actor, m.Actor), m.Permit}, true
	}
}

func differ(a, b string) bool { return a != "" && b != "" && a != b }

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
	// Fatal stops the signer if it is given a failure of the disk, which it returns.
	Fatal(err error) error
}

// A Book holds one signer's notes until they are sealed.
type Book struct {
	ledger *ledger.Live
	signer Signer
	// unsaved are the notes on their way to the replicas' disks, oldest first. Latest has the newest of them about each machine.
	unsaved []*writing
	latest  map[ledger.Subject]*writing
	// numbered is the highest number of any of them so far.
	numbered uint64
	// silent has what KeepSilent was given in this run, since the disk may be slow to take it.
	silent map[ledger.Subject]bool
	alone  alone
	// holding is set until the log can take notes. Meanwhile they are only stored.
	holding bool
	// dayBegan is a height below which no note counts against a daily limit, or 0 until that is first asked.
	dayBegan uint64
}

// A writing is one unsaved note, and the requests that wait for it.
// It is submitted only once the earlier notes about its machines have finished, so the log has them in order.
type writing struct {
	*draft
	follows map[*writing]bool
	waiters []func(ledger.Receipt, error)
	failure error
}

// Open submits again the notes that a restart interrupted, unless the log has them by now.
func Open(l *ledger.Live, signer Signer) (*Book, error) {
	stored, err := loadDrafts(l.Disk)
	if err != nil {
		return nil, err
	}
	b := &Book{ledger: l, signer: signer, latest: map[ledger.Subject]*writing{}, silent: map[ledger.Subject]bool{}, holding: !l.State().Authority().HasRecords()}
	for _, d := range stored {
		b.add(d)
	}
	return b, nil
}

// Inherit takes on the unsealed notes of the process's last Book, whose disk may have taken no writes.
func (b *Book) Inherit(last *Book) {
	maps.Copy(b.silent, last.silent)
	b.numbered = max(b.numbered, last.numbered)
	for _, theirs := range last.unsaved {
		same := func(w *writing) bool {
			return w.number == theirs.number && bytes.Equal(codec.Encode(&w.Note), codec.Encode(&theirs.Note))
		}
		if !slices.ContainsFunc(b.unsaved, same) {
			b.add(theirs.draft)
		}
	}
}

// Advanced follows each new head, which may be the first that can take notes.
func (b *Book) Advanced(applied []trust.Applied) {
	b.followRevocations(applied)
	if !b.holding || !b.ledger.State().Authority().HasRecords() {
		return
	}
	b.holding = false
	for _, w := range slices.DeleteFunc(slices.Clone(b.unsaved), func(w *writing) bool { return len(w.follows) > 0 }) {
		b.submit(w)
	}
}

// Unsaved returns the machines of the notes that the log may still lack.
func (b *Book) Unsaved() (machines []trust.Target) {
	for _, w := range b.unsaved {
		machines = append(machines, w.Machines...)
	}
	return machines
}

// Latest returns the signer's last word about a machine, whether or not that is sealed.
func (b *Book) Latest(identity trust.PublicKey) (Motive, error) {
	if w := b.latest[ledger.SubjectOf(identity)]; w != nil {
		return MotiveOf(&w.Note), nil
	}
	own, err := b.sealed(identity)
	if len(own) == 0 {
		return Motive{}, err
	}
	return MotiveOf(own[len(own)-1].Record.(*trust.Note)), nil
}

// OnBatch returns the signer's last word about a machine as part of a batch, and whether that note Stands for the batch.
func (b *Book) OnBatch(batch *trust.Entry, machine trust.Target) (_ Motive, fits bool, _ error) {
	id, _ := b.signer.ID()
	all, err := b.ledger.Notes(machine.Identity)
	if err := cmp.Or(err, b.ledger.ListMachines(all, ledger.SubjectOf(machine.Identity))); err != nil {
		return Motive{}, false, b.signer.Fatal(err)
	}
	history, head := b.ledger.History(), b.ledger.State().Height()
	for _, w := range b.unsaved {
		if slices.Contains(w.Machines, machine) {
			all = append(all, &trust.Logged{Height: head, Signer: id, Record: &w.Note})
		}
	}
	for _, logged := range slices.Backward(history.WithoutOtherRequests(all, batch, head)) {
		if note := logged.Record.(*trust.Note); logged.Signer == id {
			return MotiveOf(note), history.Stands(logged, batch, head), nil
		}
	}
	return Motive{}, false, nil
}

// sealed returns the signer's own notes about a machine, oldest first.
func (b *Book) sealed(identity trust.PublicKey) ([]*trust.Logged, error) {
	id, unnumbered := b.signer.ID()
	logged, err := b.ledger.Notes(identity)
	return slices.DeleteFunc(logged, func(note *trust.Logged) bool { return unnumbered != nil || note.Signer != id }), b.signer.Fatal(err)
}

// sealedAt returns the height by which the log had gained a draft's note, whatever has followed that, or 0.
func (b *Book) sealedAt(d *draft) (height uint64) {
	for _, m := range d.Machines {
		own, _ := b.sealed(m.Identity)
		if d.number == 0 { // it has no height, so an earlier note that says the same is no sign
			own = own[max(len(own)-1, 0):]
		}
		at := slices.IndexFunc(own, func(note *trust.Logged) bool {
			return note.Height > d.height && MotiveOf(note.Record.(*trust.Note)) == MotiveOf(&d.Note)
		})
		if at < 0 {
			return 0
		}
		height = max(height, own[at].Height)
	}
	return height
}

// Write logs a motive for some machines, however many. Await tells when that is saved.
func (b *Book) Write(machines []trust.Target, motive Motive) error {
	for chunk := range slices.Chunk(machines, trust.MaxItems) {
		if len(b.unsaved) >= maxUnsaved {
			return retry.ErrBusy
		}
		note := trust.Note{Machines: slices.Clone(chunk), Reason: motive.Reason, Actor: motive.Actor, Permit: motive.Permit}
		if w := b.add(&draft{note, b.numbered + 1, b.ledger.State().Height()}); w.failure != nil {
			return w.failure
		}
	}
	return nil
}

// IsWriting reports whether a note about a machine has yet to be saved.
func (b *Book) IsWriting(identity trust.PublicKey) bool {
	return b.latest[ledger.SubjectOf(identity)] != nil
}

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
	w := b.latest[ledger.SubjectOf(machines[at].Identity)]
	w.waiters = retry.Add(w.waiters, func(_ ledger.Receipt, err error) {
		if err != nil {
			done(err)
			return
		}
		b.Await(machines[at+1:], done)
	})
}

func (b *Book) add(d *draft) *writing {
	var batch kv.Batch
	batch.Set(d.row(), codec.Encode(d))
	b.ledger.Disk.Put(&batch)
	w := &writing{draft: d, follows: map[*writing]bool{}}
	b.unsaved, b.numbered = append(b.unsaved, w), max(b.numbered, d.number)
	for _, m := range d.Machines {
		subject := ledger.SubjectOf(m.Identity)
		if earlier := b.latest[subject]; earlier != nil && earlier != w {
			w.follows[earlier] = true
		}
		b.latest[subject] = w
	}
	if !b.holding && len(w.follows) == 0 {
		b.submit(w)
	}
	return w
}

func (b *Book) submit(w *writing) {
	if b.sealedAt(w.draft) > 0 {
		b.finish(w, nil)
		return
	}
	b.signer.Submit(trust.NewRecord(&w.Note), func(receipt ledger.Receipt, err error) {
		if err != nil {
			b.finish(w, err)
			return
		}
		b.signer.AwaitSaved(receipt.Head.Height, func(err error) { b.finish(w, err) })
	})
}

func (b *Book) finish(w *writing, err error) {
	var batch kv.Batch
	batch.Delete(w.row())
	followers := slices.DeleteFunc(slices.Clone(b.unsaved), func(other *writing) bool { return !other.follows[w] })
	if len(followers) > 0 { // a note from before this one is not theirs, even if it says the same
		before := max(b.sealedAt(w.draft), 1) - 1
		for _, next := range followers {
			if next.number > 0 {
				next.height = max(next.height, w.height, before)
				batch.Set(next.row(), codec.Encode(next.draft))
			}
		}
	}
	b.ledger.Disk.Put(&batch)
	b.unsaved = slices.DeleteFunc(b.unsaved, func(other *writing) bool { return other == w })
	for _, m := range w.Machines {
		if subject := ledger.SubjectOf(m.Identity); b.latest[subject] == w {
			delete(b.latest, subject)
		}
	}
	for _, next := range followers {
		delete(next.follows, w)
		if len(next.follows) == 0 {
			b.submit(next)
		}
	}
	w.failure = err
	retry.Tell(w.waiters, ledger.Receipt{}, err)
}
