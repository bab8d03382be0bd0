package ledger

import (
	"bytes"
	"crypto/sha256"
	"math"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A block of one update is 370 bytes of body, 110 of header and 520 of seal. A later block's seal covers it through the chain,
// and two of its header's three hashes can be worked out. So older blocks are stored in bundles, without all that.

// bundleBytes of bodies fill a bundle. Its one seal then adds 3%, and reading one of its blocks takes about 20 µs.
const bundleBytes = 16 << 10

// A bundle is consecutive blocks of one epoch. Its row has the key of its last block, and starts with a zero, which no block's height is.
type bundle struct {
	after  trust.Head
	epoch  uint32
	blocks []packedBlock
	// sealed counts the blocks up to the one whose seal is kept. It is zero if none of them had a seal.
	sealed uint32
	seal   trust.Certificate
}

type packedBlock struct {
	time  uint64
	state trust.Hash
	body  []byte
	// plainHash says that the header has the SHA-256 of a large body, as before version 3 of the rules.
	plainHash bool
}

func (b *bundle) Code(c *codec.Coder) {
	codec.Uint(c, new(uint8))
	b.after.Code(c)
	codec.Uint(c, &b.epoch)
	codec.List(c, &b.blocks, bundleBytes)
	codec.Uint(c, &b.sealed)
	b.seal.Code(c)
	if len(b.blocks) == 0 {
		c.Reject("a bundle without blocks")
	}
}

func (p *packedBlock) Code(c *codec.Coder) {
	codec.Uint(c, &p.time)
	p.state.Code(c)
	c.Bytes(&p.body, trust.MaxBody)
	c.Bool(&p.plainHash)
}

// putBundles writes consecutive blocks as bundles. The last block of each epoch ends a bundle, and so keeps the seal that replay needs.
func (w *writer) putBundles(blocks []trust.SealedBlock) {
	var b bundle
	size := 0
	for i := range blocks {
		block, header := &blocks[i], &blocks[i].Header
		if size == 0 {
			b = bundle{after: trust.Head{Height: header.Height - 1, Hash: header.Parent}, epoch: header.Epoch, blocks: b.blocks[:0]}
		}
		plainHash := len(block.Body) > trust.ChunkSize && trust.ObjectHash(block.Body) != header.Body
		b.blocks = append(b.blocks, packedBlock{header.Time, header.State, block.Body, plainHash})
		if !block.Seal.Empty() {
			b.sealed, b.seal = uint32(len(b.blocks)), block.Seal
		}
		size += len(block.Body) + len(header.State)
		if size >= bundleBytes || i+1 == len(blocks) || blocks[i+1].Header.Epoch != b.epoch {
			w.put(blockRows.at(header.Height), &b)
			size = 0
		}
	}
}

// unpack returns the bundle's blocks up to a height.
func (b *bundle) unpack(through uint64) []trust.SealedBlock {
	blocks, last := make([]trust.SealedBlock, 0, len(b.blocks)), b.after
	for i := 0; i < len(b.blocks) && last.Height < through; i++ {
		p := &b.blocks[i]
		header := trust.Header{Height: last.Height + 1, Epoch: b.epoch, Time: p.time, Parent: last.Hash, State: p.state}
		if p.plainHash {
			header.Body = sha256.Sum256(p.body)
		} else {
			header.Body = trust.ObjectHash(p.body)
		}
		blocks = append(blocks, trust.SealedBlock{Block: trust.Block{Header: header, Body: p.body}})
		if i+1 == int(b.sealed) {
			blocks[i].Seal = b.seal
		}
		last = blocks[i].Head()
	}
	return blocks
}

func isBundle(row []byte) bool { return len(row) > 0 && row[0] == 0 }

// decodeBlocks returns the blocks of a row, which holds one block or a bundle. They share none of its memory.
func decodeBlocks(key, row []byte) ([]trust.SealedBlock, error) {
	return decodeBlocksThrough(key, row, math.MaxUint64)
}

// decodeBlocksThrough leaves out the blocks of a bundle that are above a height.
func decodeBlocksThrough(key, row []byte, height uint64) ([]trust.SealedBlock, error) {
	if !isBundle(row) {
		blocks := make([]trust.SealedBlock, 1)
		return blocks, decode(key, bytes.Clone(row), &blocks[0])
	}
	var b bundle
	if err := decode(key, bytes.Clone(row), &b); err != nil {
		return nil, err
	}
	return b.unpack(height), nil
}
