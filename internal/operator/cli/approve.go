package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

const (
	// maxShown is how many lines of a long list are shown before a question.
	maxShown = service.MaxShown
	// mailDelay is how long a proposal that was just made may take to reach another signer.
	mailDelay = 3 * time.Second
)

func init() { register(groupTrust, (*app).approveCommand, (*app).proposalCommand) }

// propose shows what a draft would do, asks, and proposes it.
func (a *app) propose(draft control.Draft) error { return a.proposeWith(draft, proposalSteps{}) }

// proposalSteps are a command's own. Either may be nil, and an error stops the proposal.
type proposalSteps struct {
	// vet comes before the plan is shown, in a dry run too.
	vet func(preview control.Review) error
	// prepare comes once the plan is confirmed.
	prepare func() error
	// access says who gains and loses access.
	access []string
}

func (a *app) proposeWith(draft control.Draft, steps proposalSteps) error {
	client := a.signer()
	preview, err := call(a, client, control.PreviewRoute, draft)
	if err == nil && preview.Done {
		if err = a.catchUp(); err == nil {
			preview, err = call(a, client, control.PreviewRoute, draft)
		}
		if err == nil && preview.Done {
			err = a.awaitSaved()
		}
	}
	if err != nil {
		return err
	}
	if preview.CutOffKept {
		a.note("This removal was proposed before, with a cut-off at height %d. Only a height moves that later.", *preview.CutOff)
	}
	if preview.Done {
		return a.print(control.Outcome{Review: preview}, func() { a.say("That is so already; there is nothing to propose.") })
	}
	if len(draft.Edit.Remove) > 0 {
		a.noteUnloggedTokens()
	}
	if steps.vet != nil {
		if err := steps.vet(preview); err != nil {
			return err
		}
	}
	preview.Access = steps.access
	if a.dryRun {
		return a.print(control.Outcome{Review: preview}, func() { service.DescribeReview(a.say, preview) })
	}
	service.DescribeReview(a.note, preview)
	if err := a.confirm("Propose and approve this?"); err != nil {
		return err
	}
	if steps.prepare != nil {
		if err := steps.prepare(); err != nil {
			return err
		}
	}
	if len(draft.Edit.Remove) > 0 && preview.CutOff != nil && draft.Edit.Remove[0].Stolen {
		draft.Edit.Remove[0].CutOff, draft.Edit.Remove[0].Before = preview.CutOff, time.Time{} // exactly the one that was shown
	}
	review, err := call(a, client, control.ProposeRoute, draft)
	if err != nil {
		return mayHaveLeft(err)
	}
	result, err := a.service(client).Settle(a.ctx, review)
	if err != nil {
		return err
	}
	return cmp.Or(a.print(result, func() { a.printOutcome(result) }), pending(result))
}

func (a *app) printOutcome(o control.Outcome) {
	switch {
	case o.Receipt != nil:
		a.say("Proposal %s is approved, and sealed at height %d.", o.ID, o.Receipt.Height)
	case o.AlreadyGone > 0:
		a.say("Proposal %s changed nothing.", o.ID)
	case o.Denied:
		a.say("Proposal %s is approved and spreading as a denial, but is not sealed yet.", o.ID)
	case len(o.Approved) == 0 && !o.Done:
		a.say("Proposal %s has no approval that counts, and needs %s.", o.ID, terminal.Count(o.Missing, "approval"))
	case o.Done:
		a.say("Proposal %s has already taken effect.", o.ID)
	default:
		a.say("Proposal %s is approved by %s, and needs %s.", o.ID, strings.Join(o.Approved, ", "), terminal.Count(o.Missing, "more approval"))
	}
	if o.AlreadyGone > 0 {
		a.say("Of the machines that it names, %d had already gone.", o.AlreadyGone)
	}
}

// pending makes the exit code say that what was asked for is not in force yet.
func pending(outcomes ...control.Outcome) error {
	ids := control.Pending(outcomes...)
	if len(ids) == 0 {
		return nil
	}
	return control.Errorf(control.NeedsApprovals, "not in force until other signers approve").
		WithHint("on each of them, run `meshlock approve %s`", strings.Join(ids, " "))
}

// proposalArgument turns a file's path into its text, and leaves an ID as it is.
func (a *app) proposalArgument(arg string) (string, error) {
	if _, err := os.Stat(arg); arg != "-" && errors.Is(err, os.ErrNotExist) && strings.Trim(arg, "0123456789abcdef") == "" {
		return arg, nil
	}
	data, err := a.readArmored(arg)
	return string(data), err
}

func (a *app) approveCommand() *cobra.Command {
	var offline bool
	var genesisFile, passphraseFile string
	cmd := &cobra.Command{
		Use:     "approve ID|FILE...",
		Aliases: []string{"cosign"},
		Short:   "Read what a proposal would do, and add this signer's approval",
		Long: `Read what a proposal would do, and add this signer's approval. The last approval
that it needs sends it to be sealed. ` + "`meshlock proposal list`" + ` shows what is waiting.

A cold signer approves by file, with no network and no running process:

  on a running signer:  meshlock proposal export ID > change.proposal
  on the cold one:      meshlock approve --offline change.proposal
  on a running signer:  meshlock proposal import change.proposal`,
		RunE: a.run(func(args []string) error {
			if len(args) == 0 {
				return invalid("say which proposal").WithHint("`meshlock proposal list` shows those that wait")
			}
			if offline {
				return a.eachProposal(nil, args, func(path string) (taken, error) {
					result, err := a.approveOffline(path, genesisFile, passphraseFile)
					return taken{Review: result.Review}, err
				})
			}
			if genesisFile != "" || passphraseFile != "" {
				return invalid("--genesis and --passphrase-file go with --offline")
			}
			client := a.signer()
			return a.eachProposal(client, args, func(arg string) (taken, error) { return a.approveOnline(client, arg) })
		}),
	}
	cmd.Flags().BoolVar(&offline, "offline", false, "sign the file in place, with the keys in --dir")
	cmd.Flags().StringVar(&genesisFile, "genesis", "", "with --offline, the `file` that init wrote; needed only the first time")
	passphraseFlag(cmd, &passphraseFile)
	return cmd
}

// taken is a proposal that a command has acted on. If it was done earlier, the command claims no receipt.
type taken struct {
	control.Review
	earlier bool
}

// eachProposal acts on all before it waits for any, so that each denial goes out although nothing can be sealed.
// It reports what was done even if a later proposal fails. Without a client nothing is waited for.
func (a *app) eachProposal(client *control.Client, args []string, act func(arg string) (taken, error)) error {
	var reviews []taken
	var failure error
	for _, arg := range args {
		var review taken
		if review, failure = act(arg); failure != nil {
			break
		}
		reviews = append(reviews, review)
	}
	var outcomes []control.Outcome
	for i, review := range reviews {
		result, err := control.Outcome{Review: review.Review}, error(nil)
		if client != nil {
			result, err = a.service(client).Settle(a.ctx, review.Review)
		}
		if err != nil {
			if left := len(reviews) - i - 1; left > 0 {
				a.note("This signer has also taken the %s after %s.", terminal.Count(left, "proposal"), review.ID)
			}
			failure = cmp.Or(failure, err)
			break
		}
		if review.earlier {
			result.Receipt = nil
		}
		outcomes = append(outcomes, result)
	}
	if len(outcomes) == 0 {
		return failure
	}
	return cmp.Or(failure, a.print(outcomes, func() {
		for _, o := range outcomes {
			a.printOutcome(o)
		}
	}))
}

func (a *app) approveOnline(client *control.Client, arg string) (taken, error) {
	review, err := a.review(client, control.ReviewRoute, arg)
	if err != nil || review.Done {
		return taken{review, true}, err
	}
	if !a.yes { // with nobody to read the count, a denial must not wait for it
		a.service(client).CountRunning(a.ctx, &review, service.Briefly)
	}
	if err := a.service(client).PreviewAccess(a.ctx, &review); err != nil {
		return taken{}, err
	}
	service.DescribeReview(a.note, review)
	if err := a.confirm("Approve proposal %s?", review.ID); err != nil {
		return taken{}, err
	}
	approved, err := a.service(client).Approve(a.ctx, review.Proposal)
	if control.Is(err, control.Unavailable) && a.tookEffect(client, review.Proposal) {
		approved, err = call(a, client, control.ReviewRoute, review.Proposal)
	}
	return taken{Review: approved}, mayHaveLeft(err)
}

// tookEffect reports whether a proposal is sealed or enforced, and so needs nothing of the signer's disk. The signer may be starting again.
func (a *app) tookEffect(client *control.Client, text string) bool {
	ctx, cancel := context.WithTimeout(a.ctx, mailDelay)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(mailDelay / 40) {
		if review, err := control.ReviewRoute.Call(ctx, client, text); err == nil && (review.Done || review.Denied) {
			return true
		}
	}
	return false
}

// mayHaveLeft words the failure of a call that approves. An approval leaves at once, and the answer waits for the disk.
func mayHaveLeft(err error) error {
	if !control.Is(err, control.Unavailable) || control.IsOtherRelease(err) || control.AsError(err).Effect == control.EffectNone {
		return err
	}
	return control.Errorf(control.Unavailable, "%v; the approval may have left this signer, and then it counts", err).
		WithHint("`meshlock proposal list` on another signer shows that; repeat the command, or take it back with `meshlock proposal discard`")
}

func (a *app) review(client *control.Client, route control.Route[string, control.Review], arg string) (control.Review, error) {
	text, err := a.proposalArgument(arg)
	if err != nil {
		return control.Review{}, err
	}
	for deadline := time.Now().Add(mailDelay); ; time.Sleep(mailDelay / 40) {
		review, err := call(a, client, route, text)
		if !control.Is(err, control.NotFound) || time.Now().After(deadline) {
			return review, err
		}
	}
}

func (a *app) approveOffline(path, genesisFile, passphraseFile string) (control.Outcome, error) {
	dir := a.dir(home.Signer)
	if _, err := dir.ConfigOf(home.Signer); err != nil {
		return control.Outcome{}, err
	}
	genesis, err := pinGenesis(dir, genesisFile)
	if err != nil {
		return control.Outcome{}, err
	}
	if path == "-" {
		return control.Outcome{}, invalid("--offline signs a file in place, so it cannot take standard input")
	}
	text, err := a.readArmored(path)
	if err != nil {
		return control.Outcome{}, err
	}
	var p proposal.Proposal
	if err = p.UnmarshalText(text); err == nil {
		err = p.Verify(new(trust.Verifier), genesis.Header.Hash())
	}
	if err != nil {
		return control.Outcome{}, invalid("%s: %v", path, err)
	}
	names := proposal.ReadNames(text)
	review := query.Summarize(p.AsProved(new(trust.Verifier), names))
	shown := review
	shown.CutOff = nil // the counts take a log
	if service.DescribeReview(a.note, shown); review.CutOff != nil {
		a.note("This signer has no log, so it cannot say which machines are handed over or shut out, or which are released. `meshlock proposal show` on a running signer lists them.")
	} else if review.ChangesAccess {
		a.note("This signer has no log, so it cannot say which machines gain and lose access. `meshlock proposal show` on a running signer does.")
	}
	if err := a.confirm("Approve proposal %s?", review.ID); err != nil {
		return control.Outcome{}, err
	}
	keys, err := a.signerKeys(dir, passphraseFile)
	if err != nil {
		return control.Outcome{}, err
	}
	if err := p.Approve(keys.Signing); err != nil {
		return control.Outcome{}, control.Errorf(control.Refused, "%v", err)
	}
	review = query.Summarize(p.AsProved(new(trust.Verifier), names))
	review.Proposal = p.File(names)
	a.note("Carry %s to a running signer, and run `meshlock proposal import` on it.", path)
	return control.Outcome{Review: review}, home.Replace(path, []byte(review.Proposal))
}
