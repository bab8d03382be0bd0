"""All of lan_resolver.py, and look-ups in a container that asks the agent."""
from lan_resolver import *


def in_container(name, settings=""):
    """Returns the addresses that glibc gives with `docker run --dns 100.64.0.0`, and some more lines of resolv.conf."""
    with open("box.conf", "w") as f:
        f.write("nameserver 100.64.0.0\n" + settings)
    out = on("box", f"unshare -m sh -c 'mount --bind box.conf /etc/resolv.conf && getent ahostsv4 {name}'")[1]
    return sorted({line.split()[0] for line in out.splitlines()})
