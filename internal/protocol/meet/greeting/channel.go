package greeting

import (
	"encoding/binary"

	"github.com/flynn/noise"

	"meshlock/internal/core/codec"
	"meshlock/internal/protocol/circuit/lane"
)

const sealedStart = headerSize + idSize + 8

// ConfirmNumber is the number of the Confirm. Notes have higher ones.
const ConfirmNumber = 0

// A Channel holds the keys that a handshake has given two machines. Each message has a number, which is its nonce.
type Channel struct {
	ID ID

	party      *Party
	transcript []byte
	out, in    noise.Cipher
	sent       uint64
	// highest is the highest number that has been read. Bit i of seen is set if the number i below that has.
	highest, seen uint64
}

func newChannel(p *Party, id ID, state *noise.HandshakeState, out, in *noise.CipherState) *Channel {
	return &Channel{ID: id, party: p, transcript: state.ChannelBinding(), out: out.Cipher(), in: in.Cipher()}
}

func (c *Channel) seal(kind lane.Type, number uint64, plain []byte) []byte {
	datagram := append(header(kind, sealedStart+len(plain)+macSize), c.ID[:]...)
	return c.out.Encrypt(binary.BigEndian.AppendUint64(datagram, number), number, []byte{byte(kind)}, plain)
}

func (c *Channel) open(kind lane.Type, datagram []byte) (number uint64, plain []byte, genuine bool) {
	if lane.TypeOf(datagram) != kind {
		return 0, nil, false
	}
	number = binary.BigEndian.Uint64(datagram[headerSize+idSize:])
	plain, err := c.in.Decrypt(nil, number, datagram[:1], datagram[sealedStart:])
	return number, plain, err == nil
}

// Confirm returns the caller's last datagram. It must be called only once, since its nonce is fixed.
func (c *Channel) Confirm(own *Greeting) []byte {
	return c.seal(lane.Confirm, ConfirmNumber, c.party.sign("confirm", c.transcript, own))
}

// ReadConfirm returns nil unless the holder of the Greeting's identity key made the datagram for this handshake.
// It changes nothing, so several may run at once.
func (c *Channel) ReadConfirm(datagram []byte) *Greeting {
	_, signed, genuine := c.open(lane.Confirm, datagram)
	theirs := new(Greeting)
	if !genuine || !c.party.verify("confirm", c.transcript, signed, theirs, &theirs.Credential.Identity) {
		return nil
	}
	return theirs
}

// IsConfirm is for a copy of a Confirm that has been read. It checks no signature.
func (c *Channel) IsConfirm(datagram []byte) bool {
	_, _, genuine := c.open(lane.Confirm, datagram)
	return genuine
}

// A Note is a message that follows the Confirm.
type Note struct {
	Kind NoteKind
	// Echoed is the number of the Probe, or of the Confirm, that an Echo answers.
	Echoed uint64
}

// A NoteKind says what a Note means. Each kind but Refused also tells the caller that it has been let in.
type NoteKind uint8

// The kinds.
const (
	// Alive keeps a path open.
	Alive NoteKind = iota + 1
	// Refused says that the Confirm did not pass the gate. A link will tell why.
	Refused
	// Probe asks for an Echo on the direct path.
	Probe
	Echo
	// WantLink asks the caller for a link on which to even out heads and denials.
	WantLink
)

// Code implements codec.Value.
func (n *Note) Code(c *codec.Coder) {
	codec.Uint(c, &n.Kind)
	codec.Uint(c, &n.Echoed)
}

// Next returns the number that the next note will have.
func (c *Channel) Next() uint64 { return c.sent + 1 }

// Note returns the datagram of the next note.
func (c *Channel) Note(note Note) []byte {
	c.sent++
	return c.seal(lane.Note, c.sent, codec.Encode(&note))
}

// ReadNote opens each of the other end's notes once.
func (c *Channel) ReadNote(datagram []byte) (note Note, number uint64, fresh bool) {
	number, plain, genuine := c.open(lane.Note, datagram)
	if !genuine || codec.Decode(plain, &note) != nil {
		return Note{}, 0, false
	}
	if number > c.highest {
		c.seen, c.highest = c.seen<<(number-c.highest), number
	}
	bit := uint64(1) << (c.highest - number) // zero if the note is too old to tell
	fresh = bit != 0 && c.seen&bit == 0
	c.seen |= bit
	return note, number, fresh
}
