package exclusion

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// BytesPerSlot is the size of a list, for each slot of the roster, once every machine has rotated.
const BytesPerSlot = 1 + len(tag{})

// Between lists whom a verified head and the evidence above it shut out, of those that an earlier, stored head lets in.
// Revouched holds the credentials, of any height, that are known to have been vouched for again.
func Between(stored, verified *trust.State, sight *trust.Sight, revouched []trust.Credential) List {
	return List{}.With(List{append(byEvidence(stored, sight), byHead(stored, verified, revouched))})
}

func byHead(stored, next *trust.State, revouched []trust.Credential) exclusions {
	e := exclusions{from: stored.Height(), to: next.Height(), cutOffs: newCutOffs(stored, &next.Sight)}
	for page := range max(next.Roster.Pages(), stored.Roster.Pages()) {
		if page >= min(stored.Roster.Pages(), next.Roster.Pages()) || stored.Roster.PageHash(page) != next.Roster.PageHash(page) {
			e.compare(stored, &next.Sight, page)
		}
	}
	for _, k := range revouched {
		if i, changed := slices.BinarySearch(e.changed, k.Slot); changed && next.Current(&k) == nil {
			e.tags[i] = tag(k.NodeKey[:])
		}
	}
	return e
}

// byEvidence compares a head with each checkpoint of some evidence, in the pages that are judged at that checkpoint.
func byEvidence(stored *trust.State, sight *trust.Sight) (all []exclusions) {
	for page := range roster.PagesFor(sight.Summary.Slots) {
		at := sight.At(page * roster.PageSlots)
		if at.Known.Whole() {
			continue
		}
		i := slices.IndexFunc(all, func(e exclusions) bool { return e.to == at.Height() })
		if i < 0 {
			i, all = len(all), append(all, exclusions{from: stored.Height(), to: at.Height(), cutOffs: newCutOffs(stored, at)})
		}
		e := &all[i]
		e.compare(stored, at, page)
		e.pages = append(e.pages, page)
		if len(e.cutOffs) > 0 {
			e.spared = e.changed
		}
	}
	return all
}

// compare adds the slots of a page that differ.
func (e *exclusions) compare(stored *trust.State, next *trust.Sight, page uint32) {
	for slot := page * roster.PageSlots; slot < (page+1)*roster.PageSlots; slot++ {
		switch was, is := stored.Roster.Entry(slot), next.Entry(slot); {
		case is == was:
		case !is.Occupied():
			e.vacant = append(e.vacant, slot)
		default:
			passes := tag(is.Fingerprint[:])
			if is.Standing.Suspended() {
				passes = tag{}
			}
			e.changed, e.tags = append(e.changed, slot), append(e.tags, passes)
			if was.Occupied() && is.Occupant != was.Occupant {
				e.gone = append(e.gone, slot)
			}
		}
	}
}

func newCutOffs(stored *trust.State, next *trust.Sight) (cutOffs []cutOff) {
	for id, signer := range next.Authority().Signers {
		is := signer.HandOver
		if is == nil {
			continue
		}
		was, backed := stored.Authority().HandOver(trust.SignerID(id)), is.Stolen && next.SharesTokens()
		if was == nil || is.CutOff.Height < was.CutOff.Height || backed && !was.Stolen {
			cutOffs = append(cutOffs, cutOff{trust.SignerID(id), is.CutOff.Height, next.Height(), backed})
		}
	}
	return cutOffs
}

// Within gives up tags, those of the highest slots first, until the encoding is of some size at most. It reports whether that was enough.
func (x List) Within(size int) (shrunk List, fits bool) {
	shrunk = List{slices.Clone(x.records)}
	excess := len(codec.Encode(&shrunk)) - size
	for i := 0; i < len(shrunk.records) && excess > 0; i++ {
		e := &shrunk.records[i]
		dropped := min(len(e.tags), excess/len(tag{})+1)
		e.tags, excess = e.tags[:len(e.tags)-dropped], excess-dropped*len(tag{})
	}
	return shrunk, excess <= 0
}
