package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/role/signer/admit"
)

const (
	// minTokenBatch is the fewest tokens that are issued between two saves of the output, and mostSaves
	// bounds the saves of one run, each of which writes the whole file.
	minTokenBatch = 250
	mostSaves     = 20
	// maxTokenRows is the most rows of one output, which a repeat must be able to read.
	maxTokenRows = 500_000
)

type sheetResult struct {
	Wanted []control.TokenRequest `json:"tokens"`
	// Earlier counts the rows that an earlier run had done.
	Earlier int `json:"issued_earlier"`
	Issued  int `json:"issued"`
	// Replaced counts the rows to issue whose earlier token no longer works.
	Replaced int    `json:"replaced"`
	Out      string `json:"out,omitempty"`
}

func (a *app) issueFromSheet(input tokenSheet, outFile string) error {
	if outFile == "" && !a.dryRun {
		return invalid("--csv needs --out, the file that receives the tokens")
	}
	wanted, err := a.tokenRequests(input)
	if err != nil {
		return err
	}
	if err := a.checkTagsOf(wanted); err != nil {
		return err
	}
	if !a.dryRun {
		unlock, err := a.lockTokenFile(outFile)
		if err != nil {
			return err
		}
		defer unlock()
	} else if _, err := os.Stat(filepath.Dir(outFile)); err != nil {
		return err
	}
	out, err := a.readTokenFile(outFile)
	if err == nil {
		err = a.refuseOtherNetworks(out)
	}
	if err != nil {
		return err
	}
	missing, replaced, err := a.stillMissing(wanted, out)
	if err != nil {
		return err
	}
	if rows := len(out.rows) + len(missing) - replaced; rows > maxTokenRows {
		return invalid("%s would have %d rows, and may have %d", outFile, rows, maxTokenRows).WithHint("split the input, or issue fewer tokens with more uses each")
	}
	result := sheetResult{Wanted: wanted, Earlier: len(wanted) - len(missing), Replaced: replaced, Out: outFile}
	if a.dryRun {
		return a.print(result, func() {
			a.say("Would issue %s:", terminal.Count(len(missing), "token"))
			tagged := slices.ContainsFunc(missing, func(r control.TokenRequest) bool { return len(r.Tags) > 0 })
			table := a.table(andCell(tagged, "TAGS", "NAME", "DEPOT", "USES", "EXPIRES")...)
			for _, request := range missing {
				table.Row(andCell(tagged, tagsCell(request.Tags), request.Label, request.Depot, request.Uses, (*duration)(&request.Lifetime))...)
			}
			table.Flush()
		})
	}
	if result.Issued, err = a.issueAll(missing, out); err != nil {
		return fmt.Errorf("after %d of %d tokens: %w", result.Earlier+result.Issued, len(wanted), err)
	}
	return a.print(result, func() {
		a.say("Issued %s into %s; %d were there already.", terminal.Count(result.Issued, "token"), outFile, result.Earlier)
	})
}

// stillMissing returns the requests that have no token yet, or one that ended before
// all its machines had joined, and counts the latter.
func (a *app) stillMissing(wanted []control.TokenRequest, out *tokenFile) (missing []control.TokenRequest, replaced int, err error) {
	fates, err := a.earlierTokens(wanted, out)
	if err != nil {
		return nil, 0, err
	}
	unsure, err := a.countLostUses(out, fates)
	if err != nil {
		return nil, 0, err
	}
	var usedUp int
	var doubtful []string
	for _, request := range wanted {
		earlier := out.find(request.Label)
		if earlier == nil {
			missing = append(missing, request)
			continue
		}
		switch t := fates[earlier.ID]; {
		case t.Used >= t.Uses:
			usedUp++
		case unsure[earlier]:
			doubtful = append(doubtful, strconv.Quote(request.Label))
		case t.State != control.TokenValid:
			missing, replaced = append(missing, request), replaced+1
			continue
		case !slices.Equal(t.Tags, request.Tags):
			return nil, 0, out.holdsAnother(request, "with other tags")
		case t.Life != request.Life:
			return nil, 0, out.holdsAnother(request, "whose machines have another end")
		case !admit.SameOwner(t.Owner, request.Owner):
			return nil, 0, out.holdsAnother(request, "with another owner")
		case earlier.outlasts(request):
			return nil, 0, out.holdsAnother(request, "with a later expiry")
		}
		if !earlier.fits(request) {
			return nil, 0, out.holdsAnother(request, "with another depot or number of uses")
		}
	}
	if len(doubtful) > 0 {
		return nil, 0, control.Errorf(control.Refused, "machines joined in blocks that are lost, and may have used up the tokens for %s; nothing was changed", strings.Join(doubtful, ", ")).
			WithHint("for each whose machine has yet to join, delete its row of %s; take the others out of the input", out.path)
	}
	if replaced > 0 {
		a.note("Replacing %s that had expired, been withdrawn or ended with a removed signer or a recovery.", terminal.Count(replaced, "token"))
	}
	if usedUp > 0 {
		a.note("Keeping %s that machines have used up; delete a row of %s to get another.", terminal.Count(usedUp, "token"), out.path)
	}
	return missing, replaced, nil
}

// earlierTokens says what became of the tokens in the output, if wanted names have any. An old
// head lacks uses and withdrawals, even of the signer's own tokens, so a quorum confirms it first.
func (a *app) earlierTokens(wanted []control.TokenRequest, out *tokenFile) (map[trust.PublicKey]control.Token, error) {
	if !slices.ContainsFunc(wanted, func(request control.TokenRequest) bool { return out.find(request.Label) != nil }) {
		return nil, nil
	}
	if err := a.catchUp(); err != nil {
		return nil, fmt.Errorf("cannot tell what became of the tokens in %s: %w", out.path, err)
	}
	grants := make([]control.Grant, len(out.rows))
	for i, row := range out.rows {
		grants[i] = row.Grant
	}
	return a.judgeTokens(grants)
}

// withdrawUnsaved ends tokens that nobody will hold, so that they are not listed as valid.
func (a *app) withdrawUnsaved(tokens []control.Token, cause error) error {
	var w control.Withdrawal
	for _, t := range tokens {
		w.IDs = append(w.IDs, t.ID)
	}
	fate := "were withdrawn again"
	if _, err := call(a, a.signer(), control.WithdrawRoute, w); err != nil {
		fate = "may stay listed"
	}
	return fmt.Errorf("%s could not be saved, and %s: %s", terminal.Count(len(tokens), "token"), fate, cause.Error())
}

// issueAll replaces the output after each batch. A crash in between loses that
// batch's secrets, so nobody can use those tokens, and the next run issues others.
func (a *app) issueAll(missing []control.TokenRequest, out *tokenFile) (issued int, err error) {
	progress := terminal.NewProgress(a.errOut, "issuing", len(missing))
	defer progress.Close()
	for batch := range slices.Chunk(missing, max(minTokenBatch, len(missing)/mostSaves)) {
		tokens, issueErr := a.issueBatch(batch)
		if len(tokens) == 0 {
			return issued, issueErr
		}
		for _, t := range tokens {
			out.put(t)
		}
		if err := out.save(); err != nil {
			return issued, a.withdrawUnsaved(tokens, err)
		}
		issued += len(tokens)
		if issueErr != nil {
			return issued, issueErr
		}
		progress.Set(issued)
	}
	return issued, nil
}

// issueBatch asks for one record's worth at a time. After a failure it returns the tokens that it did get.
func (a *app) issueBatch(requests []control.TokenRequest) (tokens []control.Token, err error) {
	for part := range slices.Chunk(requests, trust.MaxItems) {
		issued, err := a.service(a.signer()).IssueTokens(a.ctx, part)
		if err != nil {
			return tokens, err
		}
		tokens = append(tokens, issued...)
	}
	return tokens, nil
}
