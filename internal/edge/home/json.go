package home

import (
	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// strictly refuses what would be read in part: an unknown key, a key that is given twice in any letter case, and text that is not UTF-8.
var strictly = json.JoinOptions(json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true), jsonv1.MatchCaseSensitiveDelimiter(true))

// decodeJSON reads a file that holds one value and nothing after it.
func decodeJSON(data []byte, into any) error { return json.Unmarshal(Text(data), into, strictly) }
