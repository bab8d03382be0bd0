package agent

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// The log names each refused peer once in a refusalWindow, and up to maxLoggedRefusals of them, since strangers can make up any number.
const refusalWindow, maxLoggedRefusals = time.Minute, 256

// A refusalLog writes the peers that a machine refuses to its process log.
type refusalLog struct {
	named map[trust.PublicKey]bool
	until time.Duration
	// unlogged counts the refusals since the last line.
	unlogged int
}

func (l *refusalLog) write(env node.Env, refusal Refusal) {
	if now := env.Uptime(); now >= l.until {
		l.named, l.until = map[trust.PublicKey]bool{}, now+refusalWindow
	}
	claim := refusal.Credential
	if l.named[claim.Identity] || len(l.named) == maxLoggedRefusals {
		l.unlogged++
		return
	}
	env.Log().Warn("refused a peer", "claims", claim.Name, "identity", claim.Identity, "from", refusal.From, "reason", refusal.Cause.Error(), "unlogged_before", l.unlogged)
	l.named[claim.Identity], l.unlogged = true, 0
}
