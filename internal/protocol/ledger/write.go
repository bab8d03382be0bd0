package ledger

import (
	"cmp"
	"maps"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// putBlock writes the rows that are never changed again.
func (w *writer) putBlock(block *trust.Applied, stored reader) {
	height := block.Header.Height
	w.put(blockRows.at(height), &block.SealedBlock)
	effects := block.Effects
	for i := range block.Entries {
		entry := &block.Entries[i]
		hash := entry.Update.Hash()
		w.put(updateRows.key(hash[:]...), number(&height))
		w.putReason(entry, height, stored)
		for _, outcome := range entry.Outcomes {
			if outcome.Refusal == 0 {
				w.putEffect(effects[0], &entry.Update, outcome, height, stored)
				effects = effects[1:]
			}
		}
	}
	if len(effects) > 0 && effects[0].Kind == trust.KindBind { // the one effect of no item
		w.put(untaggedRows.at(height), slotList(&effects[0].Bound))
	}
	for _, e := range block.Effects {
		switch e.Kind {
		case trust.KindNote:
			w.putNote(e.Logged, stored)
		case trust.KindSought:
			w.putSought(e.Logged, stored)
		default:
		}
	}
}

// putEffect writes the indexes of one accepted item.
func (w *writer) putEffect(e trust.Effect, cause *trust.Update, outcome trust.Outcome, height uint64, stored reader) {
	if k := cmp.Or(e.Old, e.New); k != nil {
		w.putAsked(cause, k.Identity, height)
	}
	if e.Old != nil && e.Old.StandsIn() && outcome.Old == nil && e.Kind != trust.KindRestore {
		named, _ := stored.nameStandIn(e.Old)
		w.put(standInRows.ofSlot(named.Slot, height), named)
	}
	switch {
	case e.Kind == trust.KindSuspend:
		w.put(suspendedRows.ofSlot(e.Old.Slot, height), number(&height))
	case e.Kind == trust.KindResume:
		w.put(suspendedRows.ofSlot(e.Old.Slot, height), number(new(uint64)))
	case e.Kind == trust.KindReinstate:
		w.putReturn(e.New.Identity, height, stored)
	case e.Kind == trust.KindAmend && e.Old.NameHash() != e.New.NameHash():
		w.put(renamedRow(e.Old.NameHash(), e.Old.Identity), number(&height))
	case e.Old != nil && e.Kind != trust.KindRevouch && e.Kind != trust.KindAmend:
		w.putPast(e, cause, height, stored)
	}
}

// nameStandIn gives a stand-in the name and depot of its earlier credential, and returns that too. If the row
// is missing or cannot be read, the stand-in only goes without a name.
func (r reader) nameStandIn(k *trust.Credential) (named, before *trust.Credential) {
	before = new(trust.Credential)
	if found, err := r.get(earlierRows.at(uint64(k.Slot)), before); !found || err != nil {
		return k, nil
	}
	named = new(*k)
	named.Name, named.Depot = before.Name, before.Depot
	return named, before
}

// putPast keeps what an effect takes out of the directory.
func (w *writer) putPast(e trust.Effect, cause *trust.Update, height uint64, stored reader) {
	if bare := e.Old; bare.StandsIn() {
		var before *trust.Credential
		if e.Old, before = stored.nameStandIn(e.Old); before != nil {
			if e.New == nil || e.New.NodeKey != before.NodeKey {
				w.put(oldKeyRow(before), &before.Identity)
			}
			if e.New == nil {
				w.put(stoodInRows.key(before.Identity[:]...), &e.Old.Identity)
			}
			if e.New == nil && before.Name != bare.Name && before.Depot != bare.Depot {
				w.put(lastKnownRows.key(e.Old.Identity[:]...), before)
			}
		}
		if w.batch.Delete(earlierRows.at(uint64(e.Old.Slot))); e.New != nil {
			w.put(stoodInRows.key(e.Old.Identity[:]...), &e.New.Identity)
		}
	} else {
		w.put(oldKeyRow(e.Old), &e.Old.Identity)
	}
	if e.New == nil {
		w.putFormer(&Machine{e.Old, &End{Kind: e.Kind, Height: height, Revoker: cause.Signer}})
		w.putVacated(e.Old, e.Kind)
	}
	if e.Kind == trust.KindLeave && w.isNoted(e.Old.Identity, stored) {
		w.putVacated(e.Old, trust.KindRevoke)
	}
}

// changes names the rows that an append replaces, so that each is written once
// however many of its blocks touch it.
type changes struct {
	slots map[uint32]bool
	// bound holds the pages in which machines have been bound.
	bound     map[uint32]bool
	tokens    map[trust.PublicKey]bool
	newTokens uint64
}

func newChanges() *changes {
	return &changes{slots: map[uint32]bool{}, bound: map[uint32]bool{}, tokens: map[trust.PublicKey]bool{}}
}

// note takes the effects of a block, and the directory from before it.
func (c *changes) note(effects []trust.Effect, before *trust.Directory) {
	for _, e := range effects {
		switch {
		case e.New != nil:
			c.slots[e.New.Slot] = true
		case e.Old != nil:
			c.slots[e.Old.Slot] = true
		}
		for _, slot := range e.Bound {
			c.bound[slot/roster.PageSlots] = true
		}
		if e.Token != (trust.PublicKey{}) && !c.tokens[e.Token] {
			c.tokens[e.Token] = true
			if before.Token(e.Token) == (trust.TokenUse{}) {
				c.newTokens++
			}
		}
	}
}

// putChanges ranges over maps, but no two rows share a key, so order is of no account.
func (w *writer) putChanges(c *changes, next *trust.State, directory *trust.Directory) {
	pages := maps.Clone(c.bound)
	for slot := range c.slots {
		pages[slot/roster.PageSlots] = true
		if k := directory.Slot(slot); k != nil {
			w.put(credentialRows.at(uint64(slot)), k)
		} else {
			w.batch.Delete(credentialRows.at(uint64(slot)))
		}
	}
	for index := range pages {
		w.put(pageRows.at(uint64(index)), pageBytes(new(next.Roster.Page(index))))
	}
	for key := range c.tokens {
		w.put(tokenRows.key(key[:]...), new(directory.Token(key)))
	}
}

// putHead writes the head, and its epochs from the first that is not yet stored.
func (w *writer) putHead(head *trust.State, storedEpochs int) {
	for i := storedEpochs; i < len(head.Epochs); i++ {
		w.put(epochRows.at(uint64(head.Epochs[i].EpochAfter())), &head.Epochs[i])
	}
	w.put(headRow.key(), &head.Checkpoint)
}

func pageBytes(page *[]byte) codec.Func {
	return func(c *codec.Coder) { c.Bytes(page, roster.MaxPageBytes) }
}
