package demo

import (
	"context"
	"errors"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// resumePatience is how long a resumed machine may take to pass traffic again.
const resumePatience = 30 * time.Second

func (d *demo) suspend(ctx context.Context) error {
	signer, address := d.network.Signers[0], d.machines[d.till].MeshIP
	if _, err := localnet.Ask[control.Revocation](ctx, signer, "suspend", "--yes", "--wait", "--reason", "a demonstration", d.till.Name); err != nil {
		return err
	}
	if _, err := d.server.Run(ctx, "", "ping", address.String()); err == nil {
		return errors.New("the server can still reach the suspended machine")
	}
	began := time.Now()
	if _, err := localnet.Ask[control.Revocation](ctx, signer, "resume", "--yes", "--wait", d.till.Name); err != nil {
		return err
	}
	for err := d.fetch(ctx, d.till); err != nil; err = d.fetch(ctx, d.till) {
		if time.Since(began) > resumePatience || ctx.Err() != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	d.Say("Suspended till, and server refused it. It fetched again from %s, %s after the command to resume it.", address, milliseconds(time.Since(began)))
	return nil
}
