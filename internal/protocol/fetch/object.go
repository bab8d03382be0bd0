package fetch

import (
	"crypto/sha256"
	"errors"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// ErrBadManifest reports a manifest that describes no object.
var ErrBadManifest = errors.New("the manifest does not describe a valid object")

// manifestBlocks is how many blocks an object has if their seals allow it. Their manifest is then smaller than a window.
const manifestBlocks = 48

// maxDenial is more than the frame of the largest denial, a removal that keeps trust.MaxItems machines.
const maxDenial = 256 << 10

// An Object is something that this node holds whole, and can offer.
type Object struct {
	Manifest *wire.Manifest
	// chunk returns the bytes of one of the manifest's chunks.
	chunk func(index uint32) []byte
	// weight is the memory that the object alone keeps in use.
	weight int
}

func objectOf(m *wire.Manifest, chunks [][]byte) *Object {
	o := &Object{Manifest: m, chunk: func(index uint32) []byte { return chunks[index] }}
	for _, chunk := range chunks {
		m.Chunks = append(m.Chunks, wire.Chunk{Hash: sha256.Sum256(chunk), Size: uint32(len(chunk))})
		o.weight += len(chunk)
	}
	return o
}

// OfDenial returns the object that holds a denial's frame.
func OfDenial(id trust.Hash, frame wire.Frame) *Object {
	chunks := slices.Collect(slices.Chunk([]byte(frame), trust.ChunkSize))
	return objectOf(&wire.Manifest{Class: wire.ClassDenial, Denial: id}, chunks)
}

// OfBlocks returns an object that holds the first of some consecutive blocks. The last block, and the last of each epoch, must have its seal.
func OfBlocks(blocks []trust.SealedBlock) *Object {
	first := &blocks[0].Header
	m := &wire.Manifest{Class: wire.ClassBlocks, After: trust.Head{Height: first.Height - 1, Hash: first.Parent}, Epoch: first.Epoch}
	var chunks [][]byte
	for i := range blocks {
		b := &blocks[i]
		if b.Header.Epoch != m.Epoch || i >= manifestBlocks && !m.Seal.Empty() {
			break
		}
		body := [][]byte{b.Body} // before version 3 of the rules, a header has the hash of the whole body
		if len(b.Body) > trust.ChunkSize && trust.ObjectHash(b.Body) == b.Header.Body {
			body = slices.Collect(slices.Chunk(b.Body, trust.ChunkSize))
		}
		chunks, m.Seal = append(chunks, body...), b.Seal
		m.Blocks = append(m.Blocks, wire.BlockOutline{Time: b.Header.Time, State: b.Header.State, Chunks: uint32(len(body))})
	}
	return objectOf(m, chunks)
}

// OfRoster returns the object whose chunks are a roster's pages.
func OfRoster(table roster.Roster) *Object {
	m := &wire.Manifest{Class: wire.ClassPages, Chunks: make([]wire.Chunk, table.Pages())}
	for page := range table.Pages() {
		m.Chunks[page] = wire.Chunk{Hash: table.PageHash(page), Size: uint32(table.PageBytes(page))}
	}
	// Rosters of nearby heads share most of their memory.
	return &Object{Manifest: m, chunk: table.Page, weight: len(m.Chunks) * roster.PageSlots}
}

// CheckSizes bounds the memory that fetching an object can take. No seal covers the sizes.
func CheckSizes(m *wire.Manifest) error {
	each, total := trust.MaxBody, wire.MaxBody
	switch m.Class {
	case wire.ClassDenial:
		each, total = trust.ChunkSize, maxDenial
		if len(m.Chunks) > maxDenial/trust.ChunkSize {
			return ErrBadManifest
		}
	case wire.ClassPages:
		each, total = roster.MaxPageBytes, len(m.Chunks)*roster.MaxPageBytes
	}
	for _, chunk := range m.Chunks {
		total -= int(chunk.Size)
		if chunk.Size == 0 || chunk.Size > uint32(each) || total < 0 {
			return ErrBadManifest
		}
	}
	if len(m.Chunks) == 0 {
		return ErrBadManifest
	}
	return nil
}

// Outlined returns the blocks of a manifest without their bodies. If the last one's seal is good, so is every chunk's hash.
func Outlined(m *wire.Manifest) ([]trust.SealedBlock, error) {
	blocks, head, rest := make([]trust.SealedBlock, len(m.Blocks)), m.After, m.Chunks
	for i, outline := range m.Blocks {
		if outline.Chunks == 0 || uint64(outline.Chunks) > uint64(len(rest)) {
			return nil, ErrBadManifest
		}
		hashes := make([]trust.Hash, outline.Chunks)
		for j := range hashes {
			hashes[j] = rest[j].Hash
		}
		blocks[i].Header = trust.Header{
			Height: head.Height + 1, Epoch: m.Epoch, Time: outline.Time, Parent: head.Hash, Body: trust.HashOfChunks(hashes), State: outline.State,
		}
		head, rest = blocks[i].Head(), rest[outline.Chunks:]
	}
	if len(blocks) == 0 || len(rest) > 0 {
		return nil, ErrBadManifest
	}
	blocks[len(blocks)-1].Seal = m.Seal
	return blocks, nil
}

// CheckPages says whether a manifest lists the pages of the roster that a sealed summary names. It must have passed CheckSizes.
func CheckPages(m *wire.Manifest, summary *trust.Summary) error {
	hashes := make([][32]byte, len(m.Chunks))
	for i := range hashes {
		hashes[i] = m.Chunks[i].Hash
	}
	if len(hashes) != int(roster.PagesFor(summary.Slots)) || roster.RootOf(hashes) != summary.Roster {
		return ErrBadManifest
	}
	return nil
}
