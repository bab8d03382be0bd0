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

func (p *Proof) byHash() (branches, pages map[[32]byte][]byte) {
	if p == nil {
		return nil, nil
	}
	branches, pages = map[[32]byte][]byte{}, map[[32]byte][]byte{}
	for _, hashes := range p.Branches {
		branches[sha256.Sum256(hashes)] = hashes
	}
	for _, page := range p.Pages {
		if shape, valid := shapeOf(len(page)); valid {
			hash, _ := shape.hashes(page)
			pages[hash] = page
		}
	}
	return branches, pages
}

// A Want names a page. Held is the start of the hash of the asker's own version, if it has one.
type Want struct {
	Page uint32
	Held [8]byte
}

// Code implements codec.Value.
func (w *Want) Code(c *codec.Coder) {
	codec.Uint(c, &w.Page)
	c.Fixed(w.Held[:])
}

// Wants names the pages of some slots once each, in their order, as the first of the parts that has each one holds it.
func Wants(slots []uint32, held ...Part) (wants []Want) {
	named := map[uint32]bool{}
	for _, slot := range slots {
		want := Want{Page: slot / PageSlots}
		if named[want.Page] || len(wants) == MaxWants {
			continue
		}
		if i := slices.IndexFunc(held, func(p Part) bool { return p.holds(want.Page) }); i >= 0 {
			hash := held[i].table.PageHash(want.Page)
			want.Held = [8]byte(hash[:])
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
		if s == nil {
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
			proof.Pages = append(proof.Pages, s.page(page, nil))
		}
	}
	return proof
}
