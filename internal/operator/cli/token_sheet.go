package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/sheet"
	"meshlock/internal/operator/terminal"
)

// minTokenBatch is the fewest tokens that are issued between two saves of the output.
const minTokenBatch = 250

var (
	labelColumns = slices.Concat(nameColumns, []string{"label"})
	// issuedColumns head the output, which is also the record of what is done.
	issuedColumns = []string{"name", "depot", "uses", "valid until", "id", "token"}
)

type sheetResult struct {
	Wanted []control.TokenRequest `json:"tokens"`
	// Earlier counts the rows that an earlier run had done.
	Earlier int    `json:"issued_earlier"`
	Issued  int    `json:"issued"`
	Out     string `json:"out,omitempty"`
}

func (a *app) issueFromSheet(csvFile, outFile string, defaults control.TokenRequest) error {
	if outFile == "" && !a.dryRun {
		return invalid("--csv needs --out, the file that receives the tokens")
	}
	wanted, err := a.tokenRequests(csvFile, defaults)
	if err != nil {
		return err
	}
	done, err := a.issuedSoFar(outFile)
	if err != nil {
		return err
	}
	missing, err := stillMissing(wanted, done, outFile)
	if err != nil {
		return err
	}
	result := sheetResult{Wanted: wanted, Earlier: len(wanted) - len(missing), Out: outFile}
	if a.dryRun {
		return a.print(result, func() {
			a.say("Would issue %s:", terminal.Count(len(missing), "token"))
			table := a.table("NAME", "DEPOT", "USES", "EXPIRES")
			for _, request := range missing {
				table.Row(request.Label, request.Depot, request.Uses, (*duration)(&request.Lifetime))
			}
			table.Flush()
		})
	}
	if result.Issued, err = a.issueAll(missing, done, outFile); err != nil {
		return fmt.Errorf("after %d of %d tokens: %w", result.Earlier+result.Issued, len(wanted), err)
	}
	return a.print(result, func() {
		a.say("Issued %s into %s; %d were there already.", terminal.Count(result.Issued, "token"), outFile, result.Earlier)
	})
}

func (a *app) tokenRequests(csvFile string, defaults control.TokenRequest) ([]control.TokenRequest, error) {
	table, err := a.readSheet(csvFile, labelColumns, "depot", "uses", "expires")
	if err != nil {
		return nil, err
	}
	var requests []control.TokenRequest
	var bad problems
	lines := map[string]int{}
	labelColumn := table.Has(labelColumns...)[0]
	for _, row := range table.Rows {
		request, err := tokenRequestOf(row, labelColumn, defaults)
		if name := trust.FoldName(request.Label); err != nil {
			bad.add(row.Line, "%v", err)
		} else if first := lines[name]; first > 0 {
			bad.add(row.Line, "%q is also on line %d", request.Label, first)
		} else {
			requests, lines[name] = append(requests, request), row.Line
		}
	}
	return requests, bad.in(csvFile)
}

func tokenRequestOf(row sheet.Row, labelColumn string, request control.TokenRequest) (_ control.TokenRequest, err error) {
	if row.Problem != "" {
		return request, errors.New(row.Problem)
	}
	if request.Label = row.Get(labelColumn); request.Label == "" {
		return request, fmt.Errorf("it has no %s", labelColumn)
	}
	request.Depot = cmp.Or(row.Get("depot"), request.Depot)
	if text := row.Get("uses"); text != "" {
		if request.Uses, err = sheet.WholeNumber(text); err != nil {
			return request, fmt.Errorf("uses is %q: %w", text, err)
		}
	}
	if text := row.Get("expires"); text != "" {
		if request.Lifetime, err = parseDuration(text); err != nil {
			return request, fmt.Errorf("expires is %q: %w", text, err)
		}
	}
	return request, checkTokenRequest(request)
}

// issuedSoFar returns the rows of an earlier run's output, and refuses any other file.
func (a *app) issuedSoFar(outFile string) ([][]string, error) {
	if outFile == "" {
		return nil, nil
	}
	foreign := invalid("%s exists, and is not the output of an earlier run", outFile).WithHint("meshlock does not overwrite it; choose another --out")
	table, err := a.readSheet(outFile, issuedColumns)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil || len(table.Titles) > 0 { // saving it again would drop those
		return nil, foreign
	}
	var done [][]string
	for _, row := range table.Rows {
		if _, err := trust.ParseToken(row.Get("token")); err != nil {
			return nil, foreign
		}
		cells := make([]string, len(issuedColumns))
		for i, column := range issuedColumns {
			cells[i] = row.Get(column)
		}
		done = append(done, cells)
	}
	return done, nil
}

func stillMissing(wanted []control.TokenRequest, done [][]string, outFile string) (missing []control.TokenRequest, err error) {
	byName := map[string][]string{}
	for _, cells := range done {
		byName[trust.FoldName(cells[0])] = cells
	}
	for _, request := range wanted {
		cells, issued := byName[trust.FoldName(request.Label)]
		if !issued {
			missing = append(missing, request)
		} else if cells[1] != request.Depot || cells[2] != strconv.Itoa(int(request.Uses)) {
			return nil, invalid("%s already holds a token for %q, with another depot or number of uses", outFile, request.Label).
				WithHint("withdraw that token and delete its row, or choose another --out")
		}
	}
	return missing, nil
}

// issueAll replaces the output after each batch. A crash in between loses that
// batch's secrets, so nobody can use those tokens, and the next run issues others.
func (a *app) issueAll(missing []control.TokenRequest, rows [][]string, outFile string) (issued int, err error) {
	client := a.signer()
	rows = append([][]string{issuedColumns}, rows...)
	progress := terminal.NewProgress(a.errOut, "issuing", len(missing))
	defer progress.Close()
	for batch := range slices.Chunk(missing, min(max(minTokenBatch, len(missing)/20), trust.MaxItems)) {
		tokens, err := call(a, client, control.TokensRoute, batch)
		if err != nil {
			return issued, err
		}
		for _, t := range tokens {
			rows = append(rows, []string{t.Label, t.Depot, strconv.Itoa(int(t.Uses)), t.Expires.Format(time.RFC3339), t.ID.String(), t.Secret})
		}
		var file bytes.Buffer
		if err := sheet.Write(&file, rows); err != nil {
			return issued, err
		}
		if err := home.Replace(outFile, file.Bytes()); err != nil {
			return issued, err
		}
		issued += len(batch)
		progress.Set(issued)
	}
	return issued, nil
}
