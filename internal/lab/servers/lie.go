package servers

import (
	"net/netip"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/lab/liar"
	"meshlock/internal/lab/remote"
)

// StartLie answers the order of that name.
func (h *Host) StartLie(lie Lie, _ *remote.None) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	config := liar.Config{Mode: lie.Mode, Victim: among(lie.Victims), Signer: among(lie.Signers)}
	for id, s := range h.servers {
		if id.Role == home.Replica {
			config.Genesis = s.genesis
			config.Replicas = append(config.Replicas, liar.Replica{
				Key: trust.NewKey(s.spec.Key), Front: s.front, Hidden: s.spec.listen(), Splits: id.Index == lie.Splitter,
			})
		}
	}
	started, err := liar.Start(config)
	h.liars[lie.Event] = started
	return err
}

// StopLie answers the order of that name.
func (h *Host) StopLie(event int, result *liar.Result) error {
	h.mu.Lock()
	lying := h.liars[event]
	h.mu.Unlock()
	*result = lying.Stop()
	return nil
}

// CountLies answers the order of that name.
func (h *Host) CountLies(event int, result *liar.Result) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	*result = h.liars[event].Result()
	return nil
}

func among(addresses []netip.Addr) func(netip.Addr) bool {
	set := map[netip.Addr]bool{}
	for _, address := range addresses {
		set[address] = true
	}
	return func(address netip.Addr) bool { return set[address] }
}
