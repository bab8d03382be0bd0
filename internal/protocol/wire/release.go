package wire

import (
	"bytes"
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() { define[Running](128) }

// A Release is a program's major, minor and patch number. The zero value is that of a program which does not say.
type Release [3]byte

// ParseRelease reads a release such as 0.9.0.
func ParseRelease(text string) (r Release, err error) {
	_, err = fmt.Sscanf(text, "%d.%d.%d", &r[0], &r[1], &r[2])
	return r, err
}

// Old reports whether the program cannot replay blocks under version 4 of the rules.
func (r Release) Old() bool { return bytes.Compare(r[:], []byte{0, 10, 0}) < 0 }

func (r Release) String() string {
	if r == (Release{}) {
		return "0.8.0 or older"
	}
	return fmt.Sprintf("%d.%d.%d", r[0], r[1], r[2])
}

// Running is a server's word on its program. A server sends it unsigned on its own links, which prove its key.
// A signer also mails it, signed, before each Present.
type Running struct {
	Release Release
	// Rules is the newest version of the log's rules that the program knows.
	Rules uint32
	// Busy is set only by signers of 0.9.1, and means nothing here.
	Busy      bool
	Signature trust.Signature
}

// Kind implements Message.
func (*Running) Kind() Kind { return 46 }

// Code implements codec.Value.
func (m *Running) Code(c *codec.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

func (m *Running) codeSigned(c *codec.Coder) {
	c.Fixed(m.Release[:])
	codec.Uint(c, &m.Rules)
	c.Bool(&m.Busy)
}

// Statement is what a signer's sealing key signs, in answer to the nonce of a Holdings.
func (m *Running) Statement(network, nonce trust.Hash) trust.Statement {
	return trust.NewStatement("running", network, codec.Func(func(c *codec.Coder) {
		nonce.Code(c)
		m.codeSigned(c)
	}))
}

// A machine's release travels inside polls and reports.
// A poll asks for releases by the start of its nonce. A machine then puts its release in the top bits of the
// height that it signs. No relay can change or remove the answer.
const (
	releaseRequest = "releas"
	heightBits     = 40
)

// AskReleases turns a random nonce into that of a poll which asks for releases.
func AskReleases(nonce *[16]byte) { copy(nonce[:], releaseRequest) }

// AsksReleases reports whether AskReleases made the poll's nonce.
func (m *Poll) AsksReleases() bool { return bytes.HasPrefix(m.Nonce[:], []byte(releaseRequest)) }

// PutRelease adds a release to a report that is yet to be signed.
func (r *Report) PutRelease(release Release) {
	r.Height |= (uint64(release[0])<<16 | uint64(release[1])<<8 | uint64(release[2])) << heightBits
}

// TakeRelease undoes PutRelease, once the signature has been verified.
func (r *Report) TakeRelease() Release {
	packed := r.Height >> heightBits
	r.Height &= 1<<heightBits - 1
	return Release{byte(packed >> 16), byte(packed >> 8), byte(packed)}
}
