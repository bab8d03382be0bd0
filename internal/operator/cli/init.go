package cli

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

func init() { register(groupSetUp, (*app).initCommand) }

type initResult struct {
	Network   trust.Hash         `json:"network"`
	Genesis   string             `json:"genesis"`
	Authority *control.Authority `json:"authority"`
}

func (a *app) initCommand() *cobra.Command {
	var out string
	var secrets secretFlags
	var policy policyFlags
	cmd := &cobra.Command{
		Use:   "init CARD...",
		Short: "Found a network from the public cards of its signers and replicas",
		Long: `Found a network. It needs no private key, and can run on any machine.

  1. On each signer's machine:   meshlock signer keygen --name NAME > NAME.card
  2. On each replica's machine:  meshlock replica keygen --address HOST:PORT > HOST.card
  3. Collect the cards, and run: meshlock init *.card
  4. Copy the genesis file to each, and run:
         meshlock replica run --genesis FILE
         meshlock signer run --genesis FILE
  5. On a signer, meshlock token create; on a machine, meshlock join.

init shows its plan and asks before it writes anything.

` + secretsHelp,
		Args: cobra.MinimumNArgs(1),
		RunE: a.run(func(args []string) error { return a.found(args, out, &secrets, policy.edit()) }),
	}
	cmd.Flags().StringVarP(&out, "genesis", "o", "genesis", "the `file` to write")
	secrets.bind(cmd)
	policy.bind(cmd)
	return cmd
}

func (a *app) found(cardFiles []string, out string, secrets *secretFlags, settings control.Edit) error {
	if _, err := os.Lstat(out); !errors.Is(err, fs.ErrNotExist) {
		return &fs.PathError{Op: "write", Path: out, Err: fs.ErrExist}
	}
	authority, err := a.firstAuthority(cardFiles, settings)
	if err == nil {
		err = secrets.check(a)
	}
	if err != nil {
		return err
	}
	a.showPlan(authority)
	if err := a.confirm("Found this network?"); err != nil {
		return err
	}
	hashes, establish, err := secrets.choose(a)
	if err == nil {
		err = establish()
	}
	if err != nil {
		return err
	}
	authority.Disablements = hashes
	genesis, err := trust.NewGenesis(*authority, uint64(time.Now().UnixMilli()))
	if err != nil {
		return invalid("%v", err)
	}
	state, err := trust.Begin(genesis.Header.Hash(), genesis, nil)
	if err == nil {
		err = home.WritePublic(out, home.EncodeGenesis(genesis))
	}
	if err != nil {
		return err
	}
	return a.print(initResult{state.Network, out, query.Authority(&state.Sight)}, func() {
		a.say("Founded network %s.", state.Network)
		a.say("Copy %s to each replica and signer, and start it with `run --genesis %s`.", out, out)
	})
}

// firstAuthority returns a valid authority whose disablement hash is a stand-in.
func (a *app) firstAuthority(cardFiles []string, settings control.Edit) (*trust.Authority, error) {
	cards, err := a.readCards(cardFiles, "")
	if err != nil {
		return nil, err
	}
	authority := &trust.Authority{Policy: trust.DefaultPolicy(), Disablements: make([]trust.Hash, 1)}
	for _, card := range cards {
		if card.Role == home.Signer {
			authority.Signers = append(authority.Signers, card.Signer())
		} else {
			authority.Coordinators = append(authority.Coordinators, card.Coordinator())
		}
	}
	if err = settings.SetPolicy(&authority.Policy); err == nil {
		err = cmp.Or(authority.Check(), authority.CheckNewKeys(new(trust.Authority)))
	}
	if err != nil {
		return nil, invalid("%v", err)
	}
	return authority, nil
}

func (a *app) showPlan(authority *trust.Authority) {
	a.note("The network will trust these signers:")
	for _, s := range authority.Signers {
		a.note("  %s  votes: %d  %s", s.SigningKey, s.Votes, s.Name)
	}
	a.note("and use these replicas:")
	for _, k := range authority.Coordinators {
		a.note("  %s  %s", k.Key, k.Address)
	}
	votes, replicas := authority.TotalVotes(), len(authority.Coordinators)
	a.note("A seal takes %d of %d votes: %d may lie, and %d may be down.", authority.Quorum(), votes, authority.Tolerance(), votes-authority.Quorum())
	a.note("Changing the signers takes %d of %d approvals. Each may revoke %d machines alone.",
		authority.Approvals(), len(authority.Signers), authority.Policy.Budget)
	a.note("Of %d replicas, %d may be down.", replicas, (replicas-1)/2)
}
