package wire

import (
	"meshlock/internal/codec"
	"meshlock/internal/trust"
)

// Signers have no open port, so they write to each other through the replicas.
const (
	kindMail Kind = 70 + iota
)

// maxMail leaves room for a roll call's report with its locked block.
const maxMail = trust.MaxBody + 128<<10

func init() {
	define[Mail](maxMail + 128)
}

// Mail is a message from one signer to others. A replica forwards it unchanged,
// so nothing in it is believed unless it is signed.
type Mail struct {
	// From and To are sealing keys. A zero To means every other signer.
	From, To trust.PublicKey
	// Body is a Frame.
	Body []byte
}

// Kind implements Message.
func (*Mail) Kind() Kind { return kindMail }

// Code implements codec.Value.
func (m *Mail) Code(c *codec.Coder) {
	m.From.Code(c)
	m.To.Code(c)
	c.Bytes(&m.Body, maxMail)
}
