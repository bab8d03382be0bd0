package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

// FrontFile holds a head that took force before its roster had come. It is
// replaced whole, and says nothing once the file of heads has reached it.
const FrontFile = "front"

// A storedFront is the way from the genesis, and a few pages.
type storedFront struct {
	checkpoints []trust.Checkpoint
	proof       roster.Proof
}

func (f *storedFront) Code(c *codec.Coder) {
	codec.List(c, &f.checkpoints, 1<<20)
	f.proof.Code(c)
}

// loadFront passes over a file that is damaged. HeightFile then tells that something was lost.
func (h *Heads) loadFront(v *trust.Verifier, genesis *trust.State) error {
	data, err := h.disk.Read(FrontFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if r, _, whole := unframe(data); whole && r.kind == kindFront && r.height > h.state.Height() {
		h.front, _ = verifyFront(v, genesis, r.body, h.state.Known)
	}
	return nil
}

func verifyFront(v *trust.Verifier, genesis *trust.State, body []byte, older roster.Part) (*trust.Sight, error) {
	var stored storedFront
	if err := codec.Decode(body, &stored); err != nil {
		return nil, err
	}
	trail, err := genesis.Follow(v, stored.checkpoints)
	if err != nil {
		return nil, err
	}
	return trail.Sighted(&stored.proof, older)
}

// Front returns the highest stored head, which may lack pages.
func (h *Heads) Front() *trust.Sight {
	if h.front != nil && h.front.Height() > h.state.Height() {
		return h.front
	}
	return &h.state.Sight
}

// keepFront makes a front durable with the page of one slot. The others can be had from their machines.
func (h *Heads) keepFront(front *trust.Sight, slot uint32) error {
	last := h.Front()
	if front.Known.Whole() || front.Height() == last.Height() && (last.Known.Knows(slot) || !front.Known.Knows(slot)) {
		return nil
	}
	stored := storedFront{slices.Delete(front.Proof(), 0, 1), front.Known.Prove(roster.Wants([]uint32{slot}))}
	pieces, _ := frame(kindFront, front.Height(), codec.Encode(&stored))
	if err := disk.Replace(h.disk, FrontFile, pieces...); err != nil {
		return fmt.Errorf("storing head %d: %w", front.Height(), err)
	}
	h.front = front
	return nil
}
