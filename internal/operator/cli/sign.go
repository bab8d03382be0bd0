package cli

import (
	"github.com/spf13/cobra"

	"meshlock/internal/core/armor"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

const applicationLabel = "APPLICATION"

func init() { register(groupMachines, (*app).applyCommand, (*app).signCommand) }

type application struct {
	Identity    trust.PublicKey `json:"identity"`
	Application string          `json:"application"`
}

func (a *app) applyCommand() *cobra.Command {
	var flags enrolFlags
	var genesisFile string
	cmd := &cobra.Command{
		Use:   "apply --genesis FILE",
		Short: "Ask to join without a token: print an application for a signer to sign",
		Long: `Ask to join without a token. This prints an application, which holds no secret.
Take it to a signer and run ` + "`meshlock sign`" + ` on it. The agent, which is started in
the background if none is running, joins as soon as that is sealed.`,
		Example: "  meshlock apply --genesis genesis --advertise 192.0.2.7:7411 > laptop.application",
		Args:    cobra.NoArgs,
		RunE: a.run(func([]string) error {
			genesis, err := home.ReadGenesis(genesisFile)
			if err != nil {
				return err
			}
			request := control.ApplyRequest{Genesis: string(home.EncodeGenesis(genesis))}
			var made trust.Application
			err = a.enrol(&flags, "", func(who control.Enrolment) (err error) {
				request.Enrolment = who
				made, err = call(a, a.agent(), control.ApplyRoute, request)
				return err
			})
			if err != nil {
				return err
			}
			a.note("This machine's identity is %s. The signer will be shown it.", made.Identity)
			text := string(armor.Encode(applicationLabel, &made))
			return a.print(application{made.Identity, text}, func() { a.say("%s", text) })
		}),
	}
	flags.bind(cmd)
	cmd.Flags().StringVar(&genesisFile, "genesis", "", "the `file` that init wrote")
	cobra.CheckErr(cmd.MarkFlagRequired("genesis"))
	return cmd
}

func (a *app) signCommand() *cobra.Command {
	var again bool
	var tags []string
	var file machineFile
	cmd := &cobra.Command{
		Use:   "sign APPLICATION... | --again IDENTITY...",
		Short: "Admit a machine by hand, or vouch again for one that was cut off (on a signer)",
		Long: `Admit machines by hand, from the files that ` + "`meshlock apply`" + ` printed on them.

With --again, vouch for machines that were cut off with a stolen signer and have
been found good. ` + "`meshlock list --state cut-off`" + ` lists those that wait.

` + identitiesHelp,
		RunE: a.run(func(args []string) error {
			if again {
				return a.vouchAgain(args, file)
			}
			if len(args) == 0 || file.given() {
				return invalid("give the files of applications, or --again with machines")
			}
			return a.admit(args, tags)
		}),
	}
	cmd.Flags().BoolVar(&again, "again", false, "vouch again for machines that are cut off")
	tagsFlag(cmd, &tags, "tag", "give the machines that are admitted these `tags`")
	cmd.MarkFlagsMutuallyExclusive("again", "tag")
	file.bind(cmd, "csv", "with --again, read the identities from this `file`")
	return cmd
}

func (a *app) admit(paths, tags []string) error {
	applications := make([]trust.Application, len(paths))
	for i, path := range paths {
		text, err := a.readArmored(path)
		if err != nil {
			return err
		}
		if err := armor.Decode(text, applicationLabel, &applications[i]); err != nil {
			return invalid("%s: %v", path, err).WithHint("`meshlock apply` on the machine prints one")
		}
	}
	for _, k := range applications {
		a.note("  %q in %q, at %s, with identity %s", k.Name, k.Depot, k.Address, k.Identity)
	}
	if err := a.service(a.signer()).CheckTags(a.ctx, tags); err != nil {
		return err
	} else if len(tags) > 0 {
		a.note("Each gets the tags %s.", query.TagsText(tags))
	}
	if err := a.confirm("Admit %s?", terminal.Count(len(applications), "machine")); err != nil {
		return err
	}
	if err := a.catchUp(); err != nil {
		return err // an old head may still hold a machine that has been revoked
	}
	receipt, err := a.admitTagged(applications, tags)
	if err != nil {
		return err
	}
	err = a.print(receipt, func() {
		for i, k := range applications {
			if receipt.Refusals != nil && receipt.Refusals[i] != "" {
				a.say("Refused %s: %s.", k.Name, receipt.Refusals[i])
			} else {
				a.say("Admitted %s by height %d.", k.Name, receipt.Height)
			}
		}
	})
	if err == nil && receipt.Refusals != nil {
		err = control.Errorf(control.Refused, "some machines were not admitted")
	}
	return err
}

func (a *app) admitTagged(applications []trust.Application, tags []string) (control.Receipt, error) {
	if len(tags) == 0 { // every release has this route
		return call(a, a.signer(), control.AdmitRoute, applications)
	}
	return call(a, a.signer(), control.AdmitTaggedRoute, control.TaggedApplications{Applications: applications, Tags: tags})
}

func (a *app) vouchAgain(identities []string, file machineFile) error {
	client := a.signer()
	chosen, err := a.readSelection(identities, file)
	if err == nil {
		err = a.catchUp()
	}
	if err != nil {
		return err
	}
	machines, err := a.findIdentities(client, chosen)
	if err != nil {
		return err
	}
	var cutOff []control.Machine
	for _, m := range machines {
		if m.State == control.StateCutOff {
			cutOff = append(cutOff, m)
		} else if m.State != control.StateTrusted && m.State != control.StateSuspended {
			return control.Errorf(control.Refused, "%s is not cut off but %s: %s", m.Name, m.State, m.Reason)
		}
		if m.Suspended != nil {
			a.note("%q is suspended, and stays out until `meshlock resume` ends that.", m.Name)
		}
	}
	if len(cutOff) == 0 {
		if _, err := call(a, client, control.RevouchRoute, control.Targets(machines)); err != nil { // that ends any alarm about them
			return err
		}
		if err := a.awaitSaved(); err != nil {
			return err
		}
		return a.print(control.None{}, func() { a.say("None of them is cut off; there is nothing to do.") })
	}
	service.ListSome(a.note, cutOff)
	if err := a.confirm("Vouch for %s?", terminal.Count(len(cutOff), "machine")); err != nil {
		return err
	}
	receipt, err := call(a, client, control.RevouchRoute, control.Targets(machines))
	if err != nil {
		return err
	}
	return a.print(receipt, func() { a.say("Vouched for %s at height %d.", terminal.Count(len(cutOff), "machine"), receipt.Height) })
}
