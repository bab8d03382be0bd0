package roster

import (
	"crypto/sha256"
	"slices"

	"meshlock/internal/core/codec"
)

const (
	// MaxProofPages keeps a proof to about a third of a second at 10 Mbit/s.
	MaxProofPages = 64
	// MaxWants is every page of a roster of half a million machines.
	MaxWants = 4096

	maxShelves = (MaxPages + fanout - 1) / fanout
)

// A Proof is some pages with their hash paths. Nothing in it says where it belongs: its hashes do.
type Proof struct {
	// Outline is the hash of every shelf, which is all that the root needs.
	Outline []byte
	// Branches holds the hashes of a shelf's pages, for each shelf with a page that was wanted.
	Branches [][]byte
	Pages    [][]byte
}

// Code implements codec.Value.
func (p *Proof) Code(c *codec.Coder) {
	c.Bytes(&p.Outline, maxShelves*sha256.Size)
	codec.ListOf(c, &p.Branches, maxShelves, func(c *codec.Coder, b *[]byte) { c.Bytes(b, fanout*sha256.Size) })
	codec.ListOf(c, &p.Pages, MaxProofPages, func(c *codec.Coder, b *[]byte) { c.Bytes(b, MaxPageBytes) })
}

// offered is a proof's contents by their hashes.
type offered struct {
	branches, pages map[[32]byte][]byte
	// bases are those pages that have no bindings. The reader's own may complete them.
	bases map[[32]byte][]byte
}

func (p *Proof) byHash() offered {
	if p == nil {
		return offered{}
	}
	o := offered{map[[32]byte][]byte{}, map[[32]byte][]byte{}, map[[32]byte][]byte{}}
	for _, hashes := range p.Branches {
		o.branches[sha256.Sum256(hashes)] = hashes
	}
	for _, page := range p.Pages {
		shape, valid := shapeOf(len(page))
		if !valid {
			continue
		}
		hash := shape.hash(page)
		o.pages[hash] = page
		if shape.binding == 0 {
			o.bases[hash] = page
		}
	}
	return o
}

// completed returns the page with a hash, if one of the bases and some bindings make it.
func (o offered) completed(hash [32]byte, bindings []byte) []byte {
	bindingsHash := sha256.Sum256(bindings)
	for baseHash, base := range o.bases {
		if joinHashes(baseHash, bindingsHash) == hash {
			return slices.Concat(base, bindings)
		}
	}
	return nil
}

// A Want names a page. Held is the start of the hash of the asker's own version, if it has one, and Bindings
// that of its bindings. Rotations leave those unchanged, so the answer can usually do without them.
type Want struct {
	Page           uint32
	Held, Bindings [8]byte
	// ByHost says that Page is a Host, and stands for the page of the machine that has that address.
	ByHost bool
}

// Code implements codec.Value. Two bits above the page are for what 0.8.0 lacks, so
// a want that needs neither is encoded as it does.
func (w *Want) Code(c *codec.Coder) {
	const withBindings, byHost = 1 << 32, 1 << 33
	page := uint64(w.Page)
	if w.Bindings != [8]byte{} {
		page |= withBindings
	}
	if w.ByHost {
		page |= byHost
	}
	codec.Uint(c, &page)
	c.Fixed(w.Held[:])
	if page&withBindings != 0 {
		c.Fixed(w.Bindings[:])
	}
	if c.Decoding() {
		w.Page, w.ByHost = uint32(page), page&byHost != 0
	}
	if page >= 2*byHost || page&withBindings != 0 && w.Bindings == [8]byte{} {
		c.Reject("malformed want")
	}
}

// maxByHost bounds the wants by host in one question, since each may take a pass over the roster.
const maxByHost = MaxProofPages

// Located returns some wants with each that is by host replaced by its page, or left out if locate finds no slot.
func Located(wants []Want, locate func(Host) (slot uint32, found bool)) (pages []Want) {
	looks := 0
	for _, want := range wants {
		if !want.ByHost {
			pages = append(pages, want)
			continue
		}
		if looks++; looks > maxByHost {
			continue
		}
		slot, found := locate(Host(want.Page))
		names := func(w Want) bool { return !w.ByHost && w.Page == slot/PageSlots }
		if found && !slices.ContainsFunc(wants, names) && !slices.ContainsFunc(pages, names) {
			pages = append(pages, Want{Page: slot / PageSlots})
		}
	}
	return pages
}

// MaxWantBytes is the size of the longest encoded Want.
const MaxWantBytes = 5 + 8 + 8

// bindingsOf returns a held page's binding cells.
func (s *shelf) bindingsOf(page uint32) []byte { return s.page(page, nil)[s.shapes[page].baseBytes():] }

func shortBindingsHash(bindings []byte) [8]byte {
	if len(bindings) == 0 {
		return [8]byte{}
	}
	hash := sha256.Sum256(bindings)
	return [8]byte(hash[:])
}

// Wants names the pages of some slots once each, in their order, as the first of the parts that has each one holds it.
func Wants(slots []uint32, held ...Part) (wants []Want) {
	named := map[uint32]bool{}
	for _, slot := range slots {
		want := Want{Page: slot / PageSlots}
		if named[want.Page] || len(wants) == MaxWants {
			continue
		}
		if host, is := UnlocatedHost(slot); is {
			wants = append(wants, Want{Page: uint32(host), ByHost: true})
			continue
		}
		if i := slices.IndexFunc(held, func(p Part) bool { return p.holds(want.Page) }); i >= 0 {
			hash := held[i].table.PageHash(want.Page)
			want.Held, want.Bindings = [8]byte(hash[:]), shortBindingsHash(held[i].shelf(want.Page/fanout).bindingsOf(want.Page%fanout))
		}
		named[want.Page], wants = true, append(wants, want)
	}
	return wants
}

// Prove answers wants as far as the part and one proof can. Its bytes must not be changed.
func (p Part) Prove(wants []Want) Proof {
	proof := Proof{Outline: make([]byte, 0, len(p.table.shelves)*sha256.Size)}
	for _, b := range p.table.shelves {
		proof.Outline = append(proof.Outline, b.hash[:]...)
	}
	branched := map[uint32]bool{}
	for _, want := range wants {
		index, page := want.Page/fanout, want.Page%fanout
		s := p.shelf(index)
		if s == nil || want.ByHost {
			continue
		}
		if !branched[index] {
			hashes := make([]byte, 0, fanout*sha256.Size)
			for i := range min(fanout, p.table.Pages()-index*fanout) {
				hashes = append(hashes, s.hashes[i][:]...)
			}
			branched[index], proof.Branches = true, append(proof.Branches, hashes)
		}
		if s.held.has(page) && [8]byte(s.hashes[page][:]) != want.Held && len(proof.Pages) < MaxProofPages {
			contents := s.page(page, nil)
			if base := s.shapes[page].baseBytes(); want.Bindings != [8]byte{} && want.Bindings == shortBindingsHash(contents[base:]) {
				contents = contents[:base]
			}
			proof.Pages = append(proof.Pages, contents)
		}
	}
	return proof
}
