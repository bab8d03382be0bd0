package control

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/motive"
)

// RevokeForRoute is RevokeRoute with a motive, or for another act that one signer may do. It also waits until the log has the reason.
var RevokeForRoute = Route[Motivated, Receipt]{Path: "/v1/revoke/for"}

// KeepOutRoute logs the request to revoke or suspend up to trust.MaxItems machines that are out already.
var KeepOutRoute = Route[Motivated, Receipt]{Path: "/v1/revoke/left"}

// A Motive says why machines are revoked, for whom, and at which permit's request.
type Motive = motive.Motive

// Motivated is some machines, what is to be done to them, and why.
type Motivated struct {
	Act      Act            `json:"act,omitempty"`
	Machines []trust.Target `json:"machines"`
	Motive
}

// A Note is a motive as the log has it, signed by a signer.
type Note struct {
	Motive
	PermitLabel string `json:"permit_label,omitempty"`
	Signer      string `json:"signer"`
	// Height is that of the update that signs it, or 0 in a proposal. Signer made that update, and is empty if it took approvals.
	Height uint64 `json:"height"`
}

// Noted says by whom and where.
func (n *Note) Noted() string {
	if n.Signer == "" {
		return fmt.Sprintf("approved at height %d", n.Height)
	}
	return fmt.Sprintf("noted by %s at height %d", n.Signer, n.Height)
}

// String quotes the texts, since they are a caller's own words.
func (n *Note) String() string {
	var parts []string
	if n.Permit != (trust.PublicKey{}) {
		parts = append(parts, fmt.Sprintf("permit %q (%.16s)", n.PermitLabel, n.Permit))
	}
	if n.Actor != "" {
		parts = append(parts, fmt.Sprintf("actor %q", n.Actor))
	}
	if n.Reason != "" {
		parts = append(parts, fmt.Sprintf("reason %q", n.Reason))
	}
	return strings.Join(parts, ", ")
}

// Code implements codec.Value.
func (n *Note) Code(c *codec.Coder) {
	codeTexts(c, &n.Reason, &n.Actor, &n.PermitLabel, &n.Signer)
	n.Permit.Code(c)
	codec.Uint(c, &n.Height)
}

// A Decision says when something was done to a machine, by whom and why.
type Decision struct {
	Height uint64 `json:"height"`
	// Time is the coordinator's date of that block. In an audit it comes from the signers' stamps, and is zero if those do not tell.
	Time time.Time `json:"time,omitzero"`
	// By names the one signer that decided it, or all who approved. It is empty for what a heal carried over.
	By   []string `json:"by"`
	Note *Note    `json:"note,omitempty"`
	// Cause is time, idle or abandoned if nobody commanded it. By then names the voters.
	Cause string `json:"cause,omitempty"`
}

// Code implements codec.Value. It leaves out the Cause, which 0.9.1 could not read.
func (r *Decision) Code(c *codec.Coder) {
	codec.Uint(c, &r.Height)
	codeTime(c, &r.Time)
	codeNames(c, &r.By)
	codec.Optional(c, &r.Note)
}

func codeTexts(c *codec.Coder, texts ...*string) {
	for _, text := range texts {
		c.String(text, maxReply)
	}
}

func codeNames(c *codec.Coder, names *[]string) {
	codec.ListOf(c, names, maxListed, func(c *codec.Coder, name *string) { codeTexts(c, name) })
}

// codeTime keeps milliseconds, as a block's date does.
func codeTime(c *codec.Coder, t *time.Time) {
	milliseconds := uint64(t.UnixMilli())
	codec.Uint(c, &milliseconds)
	if c.Decoding() {
		*t = time.UnixMilli(int64(milliseconds)).UTC()
	}
}

// Describe says it in a few words. A nil Decision is one that lost blocks have.
func (d *Decision) Describe() string {
	if d == nil {
		return "in lost blocks"
	}
	text := fmt.Sprintf("at height %d (%s) by %s", d.Height, d.Time.Format(time.RFC3339), cmp.Or(strings.Join(d.By, ", "), "a lost branch"))
	if d.Note != nil {
		text += ": " + d.Note.String()
	}
	return text
}
