package wire

import "meshlock/internal/core/codec"

func init() { define[Upgraded](0) }

// Upgraded says that the sender can replay blocks under version 3 of the rules. An agent of 0.8.0 skips it and never
// sends it. It is needed only while a network supports such agents.
type Upgraded struct{}

// Kind implements Message.
func (*Upgraded) Kind() Kind { return 24 }

// Code implements codec.Value.
func (*Upgraded) Code(*codec.Coder) {}
