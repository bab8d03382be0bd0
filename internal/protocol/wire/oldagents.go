package wire

import "meshlock/internal/core/codec"

// These are sent only while a network supports agents of 0.9.1.

func init() {
	define[ReplaysRecords](0)
	define[ReplaysTickets](0)
}

// ReplaysRecords says that the sender can replay blocks under version 3 of the rules. Only 0.9.1 reads it.
type ReplaysRecords struct{}

// Kind implements Message.
func (*ReplaysRecords) Kind() Kind { return 24 }

// Code implements codec.Value.
func (*ReplaysRecords) Code(*codec.Coder) {}

// ReplaysTickets says the same of version 4. A node of 0.9.1 skips it, and never sends it.
type ReplaysTickets struct{}

// Kind implements Message.
func (*ReplaysTickets) Kind() Kind { return 25 }

// Code implements codec.Value.
func (*ReplaysTickets) Code(*codec.Coder) {}
