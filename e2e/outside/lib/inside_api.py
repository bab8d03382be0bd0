"""A caller of the HTTP API, on the network of ../machines/net.py."""
import http.client, ssl
from inside import *


def caller(net):
    """Returns call(method, path, body, headers), which gives the status and the body."""
    net.stop("s1")
    net.start("s1", "--genesis", "genesis", "--api", f"{net.ip['core']}:7414", role="signer", host="core")
    need(within(30, lambda: net.status("s1").get("ready")), "the signer did not start")
    permit = sh(f"{net.binary} --dir s1 permit create mdm --may tokens,read,revoke --yes")
    secret = next(line for line in permit.splitlines() if line.startswith("Authorization")).split(": ")[1]

    def call(method, path, body=None, headers={}):
        c = http.client.HTTPSConnection(net.ip["core"], 7414, context=ssl.create_default_context(cadata=permit[permit.index("-----BEGIN CERT"):]), timeout=30)
        c.request(method, path, body, {"Authorization": secret, **headers})
        answer = c.getresponse()
        return answer.status, answer.read()
    return call
