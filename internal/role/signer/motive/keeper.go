package motive

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/rows"
	"meshlock/internal/role/signer/view"
)

// A text is a reason that the log may lack.
type text struct {
	trust.Reason
	// from is the uptime before which its logging is left to other signers.
	from    time.Duration
	waiters []func(ledger.Receipt, error)
}

// A Keeper holds one signer's reasons until the log has them.
type Keeper struct {
	view   *view.View
	outbox *outbox.Outbox
	texts  map[trust.Hash]*text
	// approved finds the reason of a proposal that the signer holds, and says how long to leave it to other signers.
	approved func(digest trust.Hash) (*trust.Reason, time.Duration)
}

// Open loads the reasons that a restart has interrupted.
func Open(v *view.View, out *outbox.Outbox, approved func(trust.Hash) (*trust.Reason, time.Duration)) (*Keeper, error) {
	stored, err := rows.Load[trust.Reason](v.Disk, rows.Reasons)
	k := &Keeper{view: v, outbox: out, texts: map[trust.Hash]*text{}, approved: approved}
	for _, reason := range stored {
		k.texts[reason.Digest()] = &text{Reason: *reason}
	}
	return k, err
}

// Inherit takes on the reasons of the process's last Keeper, whose disk may have taken no writes.
func (k *Keeper) Inherit(last *Keeper) {
	for _, digest := range last.digests() {
		k.Keep(last.Text(digest))
	}
}

// Keep stores the reason of a hold that has just been signed. It may be nil.
func (k *Keeper) Keep(reason *trust.Reason) {
	if reason != nil {
		k.keep(&text{Reason: *reason})
	}
}

func (k *Keeper) keep(t *text) {
	k.texts[t.Digest()] = t
	rows.Put(k.view.Disk, rows.Key(rows.Reasons, t.Digest()), &t.Reason)
}

// Text returns a reason that is kept, or nil.
func (k *Keeper) Text(digest trust.Hash) *trust.Reason {
	if t := k.texts[digest]; t != nil {
		return &t.Reason
	}
	return nil
}

// Await passes a receipt on to done once the log has those of some reasons that it is owed, and has saved them.
func (k *Keeper) Await(digests []trust.Hash, receipt ledger.Receipt, done func(ledger.Receipt, error)) {
	at := slices.IndexFunc(digests, func(digest trust.Hash) bool { return k.texts[digest] != nil && k.owed(digest) })
	if at < 0 {
		done(receipt, nil)
		return
	}
	next := func(err error) {
		if err != nil {
			done(receipt, err)
		} else {
			k.Await(digests[at+1:], receipt, done)
		}
	}
	t := k.texts[digests[at]]
	t.waiters = retry.Add(t.waiters, func(logged ledger.Receipt, err error) {
		if err != nil {
			next(err)
		} else {
			k.outbox.AwaitSaved(logged.Head.Height, next)
		}
	})
	t.from = 0
	k.view.Env.Post(k.Review)
}

// owed reports whether a statement that signs a digest has been sealed before its text.
func (k *Keeper) owed(digest trust.Hash) bool {
	heights, err := k.view.Ledger.Unexplained(digest)
	return k.view.Fatal(err) == nil && len(heights) > 0
}

// Advanced follows each new head, before the proposals that it settles are dropped.
func (k *Keeper) Advanced(applied []trust.Applied) {
	for i := range applied {
		for j := range applied[i].Entries {
			u := &applied[i].Entries[j].Update
			if digest := u.Motive().Reason; u.Reason == nil && digest != (trust.Hash{}) && k.texts[digest] == nil {
				if reason, wait := k.approved(digest); reason != nil {
					k.keep(&text{Reason: *reason, from: k.view.Env.Uptime() + wait})
					k.view.Env.After(wait, k.Review)
				}
			}
		}
	}
	if len(k.texts) > 0 {
		k.view.Env.Post(k.Review)
	}
}

// Review submits the reasons that the log is owed. It forgets those that the log has, and those of holds that have ended unsealed.
func (k *Keeper) Review() {
	for _, digest := range k.digests() {
		t := k.texts[digest]
		logged, height, err := k.view.Ledger.Reason(digest)
		switch {
		case t == nil || k.view.Fatal(err) != nil:
		case logged != nil:
			k.forget(t, ledger.Receipt{Head: trust.Head{Height: height}}, nil)
		case !k.view.Ready() || k.view.Env.Uptime() < t.from: // a signer that is behind may have yet to get its holds back
		case k.owed(digest):
			if err := k.outbox.Enqueue(trust.NewRecord(&t.Reason), nil); errors.Is(err, trust.ErrNotSigner) {
				k.forget(t, ledger.Receipt{}, err)
			}
		case !slices.ContainsFunc(k.view.Denials().All(), func(d trust.Denial) bool { h, is := d.(*trust.Hold); return is && h.Motive.Reason == digest }):
			k.forget(t, ledger.Receipt{}, nil)
		}
	}
}

func (k *Keeper) forget(t *text, receipt ledger.Receipt, err error) {
	delete(k.texts, t.Digest())
	rows.Delete(k.view.Disk, rows.Key(rows.Reasons, t.Digest()))
	retry.Tell(t.waiters, receipt, err)
}

func (k *Keeper) digests() []trust.Hash {
	return slices.SortedFunc(maps.Keys(k.texts), func(a, b trust.Hash) int { return bytes.Compare(a[:], b[:]) })
}
