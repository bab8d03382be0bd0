"""Brings the end of the mesh's range within a script's reach."""
import ipaddress
from net import need, within


def wrap_after(net, count):
    """Reserves all but the first few mesh addresses. So they wrap at once, as they otherwise do after four million admissions."""
    rest = ipaddress.summarize_address_range(ipaddress.ip_address("100.64.0.1") + count, ipaddress.ip_address("100.127.255.255"))
    rc, made = net.ml("s1", "policy", "set", "--reserve", ",".join(map(str, rest)))
    need(rc == 7, f"no proposal: {made}")
    need(within(10, lambda: net.ml("s2", "approve", (made.get("result") or made)["id"])[0] == 0), "the ranges were not reserved")
