package lane

// A Type is the first byte of a datagram of a contact. Package greeting has their formats.
// The types are listed here so that a socket's reader can sort datagrams without opening them.
type Type byte

// The types. A relay of 0.9.1 also knows the two before them.
const (
	// Call goes to the callee's roster address, or inside a Request.
	Call Type = 0xf2 + iota
	// Answer goes back the way the Call came.
	Answer
	// Punch is an Answer that goes straight to a caller who called through a relay. It opens the callee's NAT.
	Punch
	// Decline goes in place of an Answer.
	Decline
	// Confirm ends the contact, and Note is any later message between the two. They have a Tag if they pass a relay.
	Confirm
	Note
	// Request goes from either end to a relay, and Reply from a relay to the caller.
	Request
	Reply
)

// shortestContact is less than any datagram of a contact, and enough for its header.
const shortestContact = 28

// TypeOf returns the type of a contact's datagram, or zero for any other datagram.
func TypeOf(datagram []byte) Type {
	if len(datagram) < shortestContact || Type(datagram[0]) < Call || Type(datagram[0]) > Reply {
		return 0
	}
	return Type(datagram[0])
}

// IsSealed reports whether a datagram could be one that the two ends of a contact have sealed for each other.
func IsSealed(datagram []byte) bool { return TypeOf(datagram) == Confirm || TypeOf(datagram) == Note }
