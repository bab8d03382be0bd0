package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// restrict lets till call only the server's download, and then takes that away in mid-transfer.
func (d *demo) restrict(ctx context.Context) error {
	if d.Keep {
		return nil // a kept network is for trying things, and one that has had rules cannot be opened again
	}
	signer, path := d.network.Signers[0], filepath.Join(d.Dir, "rules.jsonc")
	file := fmt.Sprintf(`{"tags": {"till": [%q], "server": [%[1]q]}, "rules": [{"from": ["till"], "to": ["server"], "allow": ["tcp:%d"]}]}`, signer.Name, streamPort)
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		return err
	}
	if err := d.approve(ctx, "rules", "set", path); err != nil {
		return err
	}
	ends := []*localnet.Node{d.server, d.till}
	for _, node := range ends {
		tagged, err := localnet.Ask[struct{ Receipt control.Receipt }](ctx, signer, "tag", "--yes", node.Name, "--set", node.Name)
		if err == nil {
			err = localnet.Each(ends, func(end *localnet.Node) error { return end.AwaitHeight(ctx, tagged.Receipt.Height) })
		}
		if err != nil {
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
	if _, err := signer.Run(ctx, "", "tag", "--yes", d.till.Name, "--clear"); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, conn) // the download is endless, so only a reset ends it
	if d.fetch(ctx, d.till) == nil || ctx.Err() != nil {
		return errors.New("a machine without tags can still reach the server")
	}
	d.Say("till lost its tag. Its download was reset, and its next call was refused.")
	return nil
}
