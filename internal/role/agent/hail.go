package agent

// A hailer is a Tunnel that can tell the peers which use it that this machine is cut off.
type hailer interface{ SetHailing(on bool) }

func (a *Agent) setHailing(on bool) {
	if tunnel, can := a.cfg.Tunnel.(hailer); can {
		tunnel.SetHailing(on)
	}
}

func (a *Agent) hailed(slot uint32) {
	if a.relay != nil {
		a.relay.Hailed(slot, a.addressOf(slot))
	}
}
