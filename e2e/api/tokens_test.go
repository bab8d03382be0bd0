package api

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
)

var deleting = []string{"-X", "DELETE"}

func (c *caller) fetch(key, body string) control.Token {
	c.t.Helper()
	return decode[control.Token](c.t, c.want(200, "/v1/tokens", body, "-H", "Idempotency-Key: "+key))
}

// tokens reads every page, one token at a time.
func (c *caller) tokens(query string) (listed []control.Token) {
	for after := ""; ; {
		page := decode[struct {
			Tokens []control.Token
			Next   string
		}](c.t, c.want(200, "/v1/tokens?limit=1"+query+after, ""))
		if listed, after = append(listed, page.Tokens...), "&after="+page.Next; page.Next == "" {
			return listed
		}
	}
}

func TestAPermitListsAndWithdrawsOnlyTheTokensWithinItsScopes(t *testing.T) {
	f := newFirm(t)
	imaging, other := f.permit("imaging"), f.permit("other")
	siem, hull := f.permit("siem", "--may", "read"), f.permit("hull", "--may", "read,withdraw", "--depot", "hull")
	inLeeds, inHull, anywhere := imaging.fetch("1", `{"depot": "leeds"}`), imaging.fetch("2", `{"depot": "hull", "owner": "ann"}`), other.fetch("1", "{}")
	for c, want := range map[*caller]int{imaging: 2, other: 1, siem: 3, hull: 1} {
		if listed := c.tokens(""); len(listed) != want || listed[0].Secret != "" {
			t.Errorf("%s lists %+v", c.file, listed)
		}
	}
	if owned := siem.tokens("&owner=Ann"); len(owned) != 1 || owned[0].ID != inHull.ID || inHull.Owner != "ann" {
		t.Errorf("the owner's tokens are %+v", owned)
	}
	imaging.says(409, "other terms", "/v1/tokens", `{"depot": "hull", "owner": "bob"}`, "-H", "Idempotency-Key: 2")
	siem.want(404, "/v1/machines?owner=bob", "")
	hull.says(200, `"machines":\[\]`, "/v1/machines?owner=bob", "")
	path := func(token control.Token) string { return "/v1/tokens/" + token.ID.String() }
	siem.want(403, path(inHull), "", deleting...)
	imaging.want(404, path(anywhere), "", deleting...)
	hull.want(404, path(anywhere), "", deleting...)
	hull.want(404, path(inLeeds), "", deleting...)
	imaging.want(404, "/v1/tokens/"+strings.Repeat("0", 64), "", deleting...)
	imaging.want(400, "/v1/tokens/"+inLeeds.Secret, "", deleting...)
	for range 2 {
		imaging.says(200, `"state":"withdrawn"`, path(inLeeds), "", deleting...)
		hull.says(200, `"state":"withdrawn"`, path(inHull), "", deleting...)
	}
	if live, all := siem.tokens(""), siem.tokens("&all=true"); len(live) != 1 || live[0].ID != anywhere.ID || len(all) != 3 {
		t.Errorf("of %d tokens, these work: %+v", len(all), live)
	}

	(&caller{f, siem.file, "Authorization: Bearer wrong"}).want(401, "/v1/machines", "", "-H", "X-Forwarded-For: 192.0.2.7")
	log := string(harness.Must(os.ReadFile(f.signer.LogPath()))(t))
	for _, line := range []string{`refused a call.*403.*DELETE /v1/tokens.*siem`, `refused a call.*401.*GET /v1/machines.*192\.0\.2\.7`} {
		if !regexp.MustCompile(line).MatchString(log) || strings.Contains(log, inLeeds.Secret) {
			t.Errorf("the log lacks %s, or has a token:\n%s", line, log)
		}
	}
}

func TestAPermitReadsTheFleetAndDoctorWarnsOfItsEnd(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "a")
	f.join("hull", "b")
	siem := f.permit("siem", "--may", "read", "--expires", "10d")
	siem.says(200, `"machines":1,.*"listed":\[{"name":"b"`, "/v1/fleet?depot=hull&all=true", "")
	siem.says(200, `"machines":2,`, "/v1/fleet?cached=true", "")
	siem.want(404, "/v1/fleet?depot=york", "")
	f.permit("hull", "--may", "read", "--depot", "hull").want(403, "/v1/fleet", "")
	said, _ := f.signer.Run(f.ctx, "", "doctor") // other findings may fail it
	if !strings.Contains(string(said), `permit "siem" of signer1 expires`) || strings.Contains(string(said), `permit "hull"`) {
		t.Errorf("doctor says\n%s", said)
	}
}
