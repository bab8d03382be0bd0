package control

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// PageRoute is MachinesRoute for a list that may be long. After a few years, millions of machines have gone.
var PageRoute = Route[PageQuery, Page]{Path: "/v1/machines/page"}

// MaxPage is the most machines in a Page. It bounds what a listing adds to a server's memory.
const MaxPage = 50_000

// A PageQuery asks for the first machines that match and whose identities are above one.
type PageQuery struct {
	Query
	After trust.PublicKey `json:"after,omitzero"`
	Limit int             `json:"limit"`
	// Height is that of the page before. A server that has since lost its store, and is lower, refuses.
	Height uint64 `json:"height,omitempty"`
}

// A Page is the matching machines in one range of identities: the current ones by slot, and then the
// others, the latest to go first. It may have fewer than were asked for although more follow.
type Page struct {
	Machines Machines
	// Last is the After of the next page, or zero if there is none.
	Last trust.PublicKey
	// Height is that of the head at which the page was read.
	Height uint64
}

// Code implements codec.Value.
func (p *Page) Code(c *codec.Coder) {
	p.Last.Code(c)
	codec.Uint(c, &p.Height)
	p.Machines.Code(c)
}

// TokenPageRoute is TokenListRoute for the tokens that were recorded above a height.
var TokenPageRoute = Route[uint64, TokenPage]{Path: "/v1/tokens/page"}

// TokensPerPage is about the most that a TokenPage has. It ends only between two blocks.
const TokensPerPage = 10_000

// A TokenPage is part of a list of tokens.
type TokenPage struct {
	Tokens []Token `json:"tokens"`
	// Last is the height after which the next page begins, or 0 if there is none.
	Last uint64 `json:"last,omitempty"`
}
