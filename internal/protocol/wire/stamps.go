package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/stamp"
)

// Signers and replicas pass on the signers' stamps.
const (
	kindStamps Kind = 56 + iota
	kindGetStamps
)

func init() {
	define[Stamps](stamp.MaxList * 128)
	define[GetStamps](16)
}

// Stamps carries new stamps, or one page of the answer to GetStamps.
type Stamps struct {
	List stamp.List
	// Page is set in an answer.
	Page *StampPage
}

// A StampPage says which heights an answer covers.
type StampPage struct {
	From uint64
	// Next is where the next page begins, or 0 if this is the last.
	Next uint64
}

// Code implements codec.Value.
func (p *StampPage) Code(c *codec.Coder) {
	codec.Uint(c, &p.From)
	codec.Uint(c, &p.Next)
}

// Kind implements Message.
func (*Stamps) Kind() Kind { return kindStamps }

// Code implements codec.Value.
func (m *Stamps) Code(c *codec.Coder) {
	m.List.Code(c)
	codec.Optional(c, &m.Page)
}

// GetStamps asks a server for a page of its stamps, from a height upward.
type GetStamps struct{ From uint64 }

// Kind implements Message.
func (*GetStamps) Kind() Kind { return kindGetStamps }

// Code implements codec.Value.
func (m *GetStamps) Code(c *codec.Coder) { codec.Uint(c, &m.From) }
