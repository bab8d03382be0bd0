package permit

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"strings"

	"meshlock/internal/operator/control"
)

// ParseRemote reads the part of a permit's file that is for the API. Errors never quote the text.
// It trusts the file's certificates alone, or the system's if the file has none.
func ParseRemote(text []byte) (control.Remote, error) {
	remote := control.Remote{URLs: values(text, urlField), TLS: &tls.Config{MinVersion: tls.VersionTLS12}}
	secrets := values(text, "Authorization: Bearer")
	if len(secrets) != 1 || len(remote.URLs) == 0 {
		return remote, errors.New("not the file of one permit for the API, which has a URL line and an Authorization line")
	}
	if _, err := ParseBearer(secrets[0]); err != nil {
		return remote, err
	}
	for _, url := range remote.URLs {
		if !strings.HasPrefix(url, "https://") {
			return remote, errors.New("each URL must start with https://")
		}
	}
	if pinned := x509.NewCertPool(); pinned.AppendCertsFromPEM(text) {
		remote.TLS.RootCAs = pinned
	}
	remote.Bearer = secrets[0]
	return remote, nil
}
