package feed

import (
	"errors"
	"syscall"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A CallResult is what a server saw when it took a poll to a machine directly.
type CallResult uint8

const (
	// CallUnanswered means that the machine did not answer at its address. It may be off, hung, or behind NAT.
	CallUnanswered CallResult = iota + 1
	// CallRefused means that the call was refused: by the machine's host, a firewall, or another host with that address.
	CallRefused
	// CallAnswered means that the machine proved its identity key, so its agent runs.
	CallAnswered
)

// A pollCall is a link of its own for one poll. It is never attached to the feed, so it carries nothing else.
type pollCall struct {
	env     node.Env
	nonce   [16]byte
	deliver func([]wire.Report)
	// done is nil once it has been called.
	done func(CallResult)
}

// PollDirectly takes an open poll from a server to one machine, past any node that hangs between them.
// Done is called within a few seconds, and reports go where those of the tree do. It returns false if the poll is over.
func (c *census) PollDirectly(nonce [16]byte, k *trust.Credential, done func(CallResult)) bool {
	open := c.findPoll(nonce)
	if open == nil {
		return false
	}
	call := &pollCall{c.env, nonce, open.deliver, done}
	node.Send(c.env.Dial(c.State().Roster.Entry(k.Slot).Address.String(), k.Identity, call), &open.Poll)
	return true
}

func (p *pollCall) end(result CallResult) {
	if done := p.done; done != nil {
		p.done = nil
		done(result)
	}
}

func (p *pollCall) Opened(link node.Link) {
	p.env.After(pollLife, link.Close) // until then the machine's followers may answer by this link too
	p.end(CallAnswered)
}

func (p *pollCall) Received(_ node.Link, message wire.Message) {
	if m, is := message.(*wire.Reports); is && m.Nonce == p.nonce {
		p.deliver(m.Reports)
	}
}

func (p *pollCall) Closed(_ node.Link, cause error) {
	if errors.Is(cause, syscall.ECONNREFUSED) {
		p.end(CallRefused)
	} else {
		p.end(CallUnanswered)
	}
}
