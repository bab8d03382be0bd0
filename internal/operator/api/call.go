package api

import (
	"encoding"
	"errors"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
)

// The parameter `timeout` bounds each wait of a call, in seconds.
const defaultTimeout, maxTimeout = 10, 300

// A call is one request of a permit's holder.
type call struct {
	server  *server
	permit  control.Permit
	service service.Service
	query   url.Values
	w       http.ResponseWriter
	r       *http.Request
}

func invalid(format string, args ...any) error {
	return control.Errorf(control.Invalid, format, args...)
}

// newCall refuses a parameter that is unknown, repeated or empty, since passing over a filter would widen the answer.
func (s *server) newCall(op operation, held control.Permit, w http.ResponseWriter, r *http.Request) (*call, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, invalid("the query: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(op.parameters, name) {
			return nil, invalid("this operation has no parameter %q", name)
		} else if len(values) > 1 || values[0] == "" || !utf8.ValidString(values[0]) {
			return nil, invalid("the parameter %q is empty, given twice, or not UTF-8", name)
		}
	}
	if !utf8.ValidString(r.URL.Path) {
		return nil, invalid("the path is not UTF-8")
	}
	c := &call{server: s, permit: held, query: query, w: w, r: r}
	seconds, err := c.number("timeout", defaultTimeout, maxTimeout)
	c.service = service.Service{Node: s.signer, Timeout: time.Duration(seconds) * time.Second, Depots: held.Depots}
	return c, err
}

func (c *call) number(name string, usual, most int) (int, error) {
	if !c.query.Has(name) {
		return usual, nil
	}
	n, err := strconv.Atoi(c.query.Get(name))
	if err != nil || n < 1 || n > most {
		return 0, invalid("the parameter %q must be a whole number from 1 to %d", name, most)
	}
	return n, nil
}

func (c *call) flag(name string) (bool, error) {
	text := c.query.Get(name)
	if text != "" && text != "true" && text != "false" {
		return false, invalid("the parameter %q must be true or false", name)
	}
	return text == "true", nil
}

// text reads a parameter into a value, if it was given.
func (c *call) text(name string, into encoding.TextUnmarshaler) error {
	if !c.query.Has(name) {
		return nil
	}
	if err := into.UnmarshalText([]byte(c.query.Get(name))); err != nil {
		return invalid("the parameter %q: %v", name, err)
	}
	return nil
}

// requireCurrent has a quorum confirm the signer's head, unless the caller settles for a local answer.
func (c *call) requireCurrent() error {
	local, err := c.flag("local")
	if err != nil || local {
		return err
	}
	if err := c.service.CatchUp(c.r.Context(), c.service.Timeout); err != nil {
		return control.AsError(err).WithHint("with local=true the signer answers from its own head, which may be old")
	}
	return nil
}

// bodyOptions match keys in any letter case, and leave a field that is null at its default.
var bodyOptions = json.JoinOptions(json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true),
	jsonv1.MatchCaseSensitiveDelimiter(true), jsonv1.MergeWithLegacySemantics(true))

// readBody decodes the one JSON object that a request holds. It refuses what a lenient decoder would
// silently change: bytes that are not UTF-8, half of a surrogate pair, and a key that is given twice.
func (c *call) readBody(into any) error {
	body := http.MaxBytesReader(c.w, c.r.Body, maxBodyBytes)
	if err := json.UnmarshalRead(body, into, bodyOptions); errors.Is(err, os.ErrDeadlineExceeded) {
		// The line or the signer may have stalled, so the request may be a good one.
		return control.Errorf(control.Unavailable, "the body did not arrive within %v", readPatience).WithEffect(control.EffectNone).WithHint("send the request again")
	} else if err != nil {
		return invalid("the body must be one JSON object in UTF-8, of at most %d KiB: %v", maxBodyBytes>>10, err)
	}
	return nil
}

// answer writes a result, unless there is a failure to return.
// The signer may have caught up during the call, so a reading or a refusal is given only if the permit still stands.
func (c *call) answer(status int, result any, failure error) error {
	refused := failure != nil && statusOf[control.AsError(failure).Code] < http.StatusInternalServerError
	if refused || c.r.Method != http.MethodPost && c.r.Method != http.MethodDelete {
		if _, err := c.server.checkPermit(c.r.Context(), c.permit.Key); err != nil {
			return err
		}
	}
	if failure == nil {
		writeJSON(c.w, status, result)
	}
	return failure
}

// record puts a request for a change in the signer's own log.
func (c *call) record(what string, err error, details ...any) {
	if err != nil {
		details = append(details, "error", err.Error())
	}
	c.server.log.Info(what, slices.Concat(details, []any{"permit", c.permit.Label}, originOf(c.r))...)
}
