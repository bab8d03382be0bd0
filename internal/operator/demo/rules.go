package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"meshlock/internal/operator/localnet"
	"meshlock/internal/operator/service"
)

// restrict lets till call only the server's download, and then takes that away in mid-transfer.
func (d *demo) restrict(ctx context.Context) error {
	if d.Keep {
		return nil // a kept network stays open, for trying things
	}
	signer, path := d.network.Signers[0], filepath.Join(d.Dir, "rules.jsonc")
	file := fmt.Sprintf(`{"tags": {"till": [%q], "server": [%[1]q]}, "rules": [{"from": ["till"], "to": ["server"], "allow": ["tcp:%d"]}]}`, signer.Name, streamPort)
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		return err
	}
	if err := d.approve(ctx, "rules", "set", path); err != nil {
		return err
	}
	for _, node := range []*localnet.Node{d.server, d.till} {
		if err := d.retag(ctx, node.Name, "--set", node.Name); err != nil {
			return err
		}
	}
	conn, err := d.download(ctx, d.till)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := readSample(conn); err != nil {
		return err
	}
	d.Say("The signers approved an access rule: till may call server on port %d, and nothing else is allowed.", streamPort)
	if err := d.retag(ctx, d.till.Name, "--clear"); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, conn) // the download is endless, so only a reset ends it
	if d.fetch(ctx, d.till) == nil || ctx.Err() != nil {
		return errors.New("a machine without tags can still reach the server")
	}
	d.Say("till lost its tag. Its download was reset, and its next call was refused.")
	return nil
}

// retag runs `meshlock tag`, and waits until both ends of the download have the change.
func (d *demo) retag(ctx context.Context, args ...string) error {
	tagged, err := localnet.Ask[service.Amended](ctx, d.network.Signers[0], append([]string{"tag", "--yes"}, args...)...)
	if err != nil {
		return err
	}
	return localnet.Each([]*localnet.Node{d.server, d.till}, func(end *localnet.Node) error { return end.AwaitHeight(ctx, tagged.Height) })
}
