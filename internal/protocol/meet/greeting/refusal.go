package greeting

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Refusal returns the Reply by which a relay shows the credential of a callee that its gate has refused. The caller can then find the reason in its own view.
// No datagram begins with a zero, so older agents take it for a Decline that they cannot read.
func Refusal(callee *trust.Credential) *Reply {
	return &Reply{Datagram: append([]byte{0}, codec.Encode(callee)...)}
}

// Refused returns the credential in such a Reply, or nil.
func (r *Reply) Refused() *trust.Credential {
	k := new(trust.Credential)
	if len(r.Datagram) == 0 || r.Datagram[0] != 0 || codec.Decode(r.Datagram[1:], k) != nil {
		return nil
	}
	return k
}

// Expecting is Ringing from a relay that has lately had datagrams from the callee's depot, and so takes the callee to be only late.
func Expecting() *Reply { return &Reply{Datagram: []byte{1}} }

// IsExpecting reports whether r is such a Reply.
func (r *Reply) IsExpecting() bool { return r.IsRinging() && r.Datagram[0] == 1 }
