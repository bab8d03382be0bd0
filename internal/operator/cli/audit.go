package cli

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/audit"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupAnswers, (*app).exportCommand, (*app).auditCommand) }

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
		Args:  cobra.ExactArgs(1),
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
	status, err := call(a, client, control.StatusRoute, control.None{})
	if err != nil {
		return exported{}, err
	}
	genesis, err := call(a, client, control.GenesisRoute, control.None{})
	if err != nil {
		return exported{}, err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o644))
	if err != nil {
		return exported{}, err
	}
	defer func() { _ = file.Cleanup() }() // only a temporary file can be left
	result, log := exported{File: path, Network: status.Network}, audit.NewWriter(file, genesis)
	progress := terminal.NewProgress(a.errOut, "exporting", int(status.Height))
	defer progress.Close()
	for result.Height < status.Height {
		blocks, err := call(a, client, control.BlocksRoute, result.Height)
		if err != nil {
			return result, err
		}
		reached := result.Height + uint64(len(blocks))
		if len(blocks) == 0 {
			gap, err := call(a, client, control.GapRoute, result.Height)
			if err != nil || gap.Last == 0 {
				return result, cmp.Or(err, errors.New("the node's log became shorter during the export"))
			}
			result.Gaps = append(result.Gaps, lostBlocks{result.Height + 1, gap.Last})
			blocks, reached = gap.Records, gap.Last
		}
		for _, block := range blocks {
			log.Add(block)
		}
		result.Height = reached
		progress.Set(int(min(result.Height, status.Height)))
	}
	if err := log.Close(); err != nil {
		return result, err
	}
	return result, file.CloseAtomicallyReplace()
}

type auditReport struct {
	Height     uint64         `json:"height"`
	Head       trust.Hash     `json:"head"`
	Seals      int            `json:"seals"`
	Updates    map[string]int `json:"updates"`
	Gaps       []lostBlocks   `json:"gaps,omitempty"`
	Recoveries []uint64       `json:"recoveries,omitempty"`
	At         auditPoint     `json:"at"`
}

type auditPoint struct {
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	// Signers were current then, and Trusted counts the machines that passed the gate.
	Signers []string `json:"signers"`
	Trusted int      `json:"trusted"`
	// Unknown counts those of which the log had only the roster's entry, after a recovery.
	Unknown  int               `json:"unknown,omitempty"`
	Machines []control.Machine `json:"machines,omitempty"`
}

func (a *app) auditCommand() *cobra.Command {
	var network, at, machine string
	var list bool
	cmd := &cobra.Command{
		Use:   "audit FILE --network HASH",
		Short: "Verify an exported log offline, and say who was trusted when",
		Long: `Verify every seal, signature, hash and rule of a log that ` + "`meshlock export`" + ` wrote.
It needs no daemon and no network, only the genesis hash that init printed.

With --at it answers for an earlier height or time. Times are the coordinator's
stamps on the blocks, which nobody verifies, so only a height is proof. A time
around which the stamps go backwards is refused. A file cannot show that no later
block exists: compare its head with ` + "`meshlock status`" + `.`,
		Example: "  meshlock audit mesh.log --network 3f2a... --at 2027-03-01T12:00:00Z --machine laptop-17",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd, "at", "machine") },
		RunE: a.run(func(args []string) error {
			result, err := a.audit(args[0], network, at)
			if err != nil {
				return err
			}
			machine = composed(machine)
			if listed := new(trust.PublicKey); listed.UnmarshalText([]byte(machine)) == nil && result.Restored[*listed] != (trust.PublicKey{}) {
				machine = result.Restored[*listed].String()
			}
			report := reportAudit(result, list, machine)
			if machine != "" && len(report.At.Machines) == 0 {
				return absent(result, machine)
			}
			if _, err := time.Parse(time.RFC3339, at); err == nil {
				a.note("By the coordinator's stamps, which nobody verifies, that time is height %d. Only the height is proof.", report.At.Height)
			}
			return a.print(report, func() { a.printAudit(&report) })
		}),
	}
	cmd.Flags().StringVar(&network, "network", "", "the genesis `hash`")
	cmd.Flags().StringVar(&at, "at", "", "a `height`, or a time such as 2027-03-01T12:00:00Z (default: the end)")
	cmd.Flags().BoolVar(&list, "list", false, "list the machines, and who vouched for each")
	cmd.Flags().StringVar(&machine, "machine", "", "list only the `machine` of this name, mesh address or key")
	return cmd
}

func parseNetwork(text string) (network trust.Hash, err error) {
	if err := network.UnmarshalText([]byte(text)); err != nil {
		return network, invalid("--network: %v", err).WithHint("pass the genesis hash, which `meshlock status` shows on any node that you trust")
	}
	return network, nil
}

func (a *app) audit(path, networkText, at string) (*audit.Result, error) {
	network, err := parseNetwork(networkText)
	if err != nil {
		return nil, err
	}
	point := audit.Point{Height: math.MaxUint64}
	if height, err := strconv.ParseUint(at, 10, 64); err == nil {
		point.Height = height
	} else if point.Time, err = time.Parse(time.RFC3339, at); err != nil && at != "" {
		return nil, invalid("--at %q is neither a height nor a time such as 2027-03-01T12:00:00Z", at)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	result, err := audit.Verify(a.ctx, file, network, point)
	if stamps, ok := errors.AsType[*audit.StampsError](err); ok {
		return nil, control.Errorf(control.Refused, "the log verifies, but %v", stamps).
			WithHint("give --at a height, such as %d; `meshlock log` lists the heights", max(stamps.Earlier, 1)-1)
	}
	if gap, ok := errors.AsType[*audit.GapError](err); ok {
		return nil, control.Errorf(control.Refused, "the log verifies, but %v", gap).WithHint("give --at %d, or %d or above", gap.Before.Height, gap.Last.Height)
	}
	switch {
	case errors.Is(err, audit.ErrNotALog):
		return nil, invalid("%s is %v", path, err)
	case err != nil:
		return nil, control.Errorf(control.Refused, "%s does not verify: %v", path, err)
	case point.Height != math.MaxUint64 && point.Height > result.Head.Height():
		return nil, control.Errorf(control.NotFound, "the log verifies, but ends at height %d", result.Head.Height())
	}
	return result, nil
}

// absent explains why no machine of a name was found.
func absent(r *audit.Result, name string) error {
	if nameless := len(slices.DeleteFunc(slices.Clone(r.Credentials), func(k *trust.Credential) bool { return !k.StandsIn() })) - len(r.Earlier); nameless > 0 {
		return control.Errorf(control.Refused, "the log verifies, but cannot tell: at height %d the roster held %s whose name is unknown since a recovery, and %q may be one",
			r.At.Height, terminal.Count(nameless, "machine"), name).WithHint("--list shows them")
	} else if height, gone := r.Gone[trust.FoldName(name)]; gone {
		return control.Errorf(control.NotFound, "the log verifies: %q was revoked, or left, by height %d, and no machine had that name at height %d", name, height, r.At.Height)
	}
	return control.Errorf(control.NotFound, "the log verifies, and had no machine %q at height %d", name, r.At.Height)
}

func reportAudit(r *audit.Result, list bool, name string) auditReport {
	report := auditReport{Height: r.Head.Height(), Head: r.Head.Head().Hash, Seals: r.Seals, Updates: map[string]int{}}
	for kind, count := range r.Updates {
		report.Updates[kind.String()] = count
	}
	for _, gap := range r.Gaps {
		report.Gaps = append(report.Gaps, lostBlocks{gap.Before.Height + 1, gap.Last.Height})
	}
	report.Recoveries = r.Recoveries
	report.At = auditPoint{Height: r.At.Height, Time: query.HeaderTime(&r.At)}
	for _, id := range r.Authority.ActiveIDs() {
		report.At.Signers = append(report.At.Signers, r.Authority.Signers[id].Name)
	}
	for _, k := range r.Credentials {
		cutOff := r.Authority.Honours(k)
		if cutOff == nil {
			report.At.Trusted++
		} else if k.StandsIn() {
			report.At.Unknown++
		}
		if earlier := r.Earlier[k.Slot]; earlier != nil {
			k = new(*k)
			k.Name, k.Depot = earlier.Name, earlier.Depot
		}
		if list && name == "" || query.Means(name, k, r.Earlier[k.Slot]) {
			described := query.Credential(r.Authority, k)
			if cutOff == nil && name != "" {
				described.Chain = query.Chain(r.Authority, k)
			}
			report.At.Machines = append(report.At.Machines, described)
		}
	}
	return report
}

func (a *app) printAudit(r *auditReport) {
	a.say("The log verifies: %s and %s, up to head %s.", terminal.Count(blocksHeld(r.Height, r.Gaps), "block"), terminal.Count(r.Seals, "seal"), r.Head)
	for _, kind := range slices.Sorted(maps.Keys(r.Updates)) {
		a.say("  %8d %s", r.Updates[kind], kind)
	}
	for _, gap := range r.Gaps {
		a.say("GAP: blocks %d to %d are lost. The sealed state after them verifies, and an approved recovery allows the gap.", gap.First, gap.Last)
	}
	for _, height := range r.Recoveries {
		a.say("The log was recovered at height %d.", height)
	}
	a.say("At height %d (%s), %s and %s were trusted.", r.At.Height, r.At.Time.Format(time.RFC3339),
		terminal.Count(len(r.At.Signers), "signer"), terminal.Count(r.At.Trusted, "machine"))
	if r.At.Unknown > 0 {
		a.say("The roster held %s more, whose credentials the log lacked.", terminal.Count(r.At.Unknown, "machine"))
	}
	if len(r.At.Machines) > 0 {
		a.printMachines(r.At.Machines)
	}
	if len(r.At.Machines) == 1 {
		a.printChain(&r.At.Machines[0])
	}
}
