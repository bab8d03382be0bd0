package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

// FrontFile holds a head that took force before its roster had come. It is
// replaced whole, and says nothing once the file of heads has reached it.
const FrontFile = "front"

func evidenceList(list *[]trust.Evidence) codec.Func {
	return func(c *codec.Coder) { codec.List(c, list, 1<<20) }
}

// loadFront passes over a file that is damaged. HeightFile then tells that something was lost.
func (h *Heads) loadFront(v *trust.Verifier) error {
	data, err := h.disk.Read(FrontFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	r, _, whole := unframe(data)
	list := make([]trust.Evidence, 1)
	if !whole || r.kind == kindFront && codec.Decode(r.body, &list[0]) != nil || r.kind != kindFront && codec.Decode(r.body, evidenceList(&list)) != nil {
		return nil
	}
	for i := range list {
		if front, err := h.Front().Learn(v, &list[i]); err == nil {
			h.front = front
		}
	}
	return nil
}

// Front returns the stored head with its evidence.
func (h *Heads) Front() *trust.Sight {
	if h.front != nil && h.front.Whole() != &h.state.Sight {
		h.front = h.front.Over(h.state)
	}
	return cmp.Or(h.front, &h.state.Sight)
}

func (h *Heads) keepFront(front *trust.Sight) error {
	if len(front.EvidenceBeyond(h.Front())) == 0 {
		return nil
	}
	pieces, _ := frame(kindValue, front.Height(), codec.Encode(evidenceList(new(front.EvidenceBeyond(&h.state.Sight)))))
	if err := disk.Replace(h.disk, FrontFile, pieces...); err != nil {
		return fmt.Errorf("storing head %d: %w", front.Height(), err)
	}
	h.front = front
	return nil
}
