package cli

import (
	"cmp"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/audit"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

type exported struct {
	File    string       `json:"file"`
	Network trust.Hash   `json:"network"`
	Height  uint64       `json:"height"`
	Gaps    []lostBlocks `json:"gaps,omitempty"`
}

type lostBlocks struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// blocksHeld returns how many a log of some height has.
func blocksHeld(height uint64, gaps []lostBlocks) uint64 {
	for _, gap := range gaps {
		height -= gap.Last + 1 - gap.First
	}
	return height
}

func (a *app) exportCommand() *cobra.Command {
	return a.withLocal(&cobra.Command{
		Use:   "export FILE",
		Short: "Write the whole log to a file, for `audit` (on a signer or replica)",
		Args:  oneOutputFile,
		RunE: a.run(func(args []string) error {
			result, err := a.export(args[0])
			if err != nil {
				return err
			}
			return a.print(result, func() {
				a.say("Wrote %s to %s. To verify them anywhere:", terminal.Count(blocksHeld(result.Height, result.Gaps), "block"), result.File)
				a.say("  meshlock audit %s --network %s", result.File, result.Network)
			})
		}),
	})
}

func (a *app) export(path string) (exported, error) {
	if _, err := os.Lstat(path); err == nil {
		return exported{}, &os.PathError{Op: "create", Path: path, Err: os.ErrExist}
	}
	client := a.ledger()
	if err := a.requireCurrent(client); err != nil {
		return exported{}, err
	}
	status, err := a.runningStatus(client)
	if err != nil {
		return exported{}, err
	}
	genesis, err := call(a, client, control.GenesisRoute, control.None{})
	if err != nil {
		return exported{}, err
	}
	stamps, err := a.allStamps(client)
	if err != nil {
		return exported{}, err
	}
	result := exported{File: path, Network: status.Network}
	err = home.Publish(path, 0o644, func(file io.Writer) error {
		return a.copyLog(client, audit.NewWriter(file, genesis, stamps...), status.Height, &result)
	})
	return result, err
}

// copyLog writes the node's blocks up to at least a height, and counts them in the result.
func (a *app) copyLog(client *control.Client, log *audit.Writer, height uint64, result *exported) error {
	progress := terminal.NewProgress(a.errOut, "exporting", int(height))
	defer progress.Close()
	for result.Height < height {
		blocks, err := call(a, client, control.BlocksRoute, result.Height)
		if err != nil {
			return err
		}
		reached := result.Height + uint64(len(blocks))
		if len(blocks) == 0 {
			gap, err := call(a, client, control.GapRoute, result.Height)
			if err != nil || gap.Last == 0 {
				return cmp.Or(err, errors.New("the node's log became shorter during the export"))
			}
			result.Gaps = append(result.Gaps, lostBlocks{result.Height + 1, gap.Last})
			blocks, reached = gap.Records, gap.Last
		}
		for _, block := range blocks {
			log.Add(block)
		}
		result.Height = reached
		progress.Set(int(min(result.Height, height)))
	}
	return log.Close()
}

// allStamps fetches the signers' stamps from a server.
func (a *app) allStamps(client *control.Client) (all []stamp.Stamp, _ error) {
	for from := uint64(0); ; {
		page, err := call(a, client, control.StampsRoute, from)
		all, from = append(all, page.List...), page.Next
		if err != nil || from == 0 {
			return all, err
		}
	}
}
