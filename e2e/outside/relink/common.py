"""What the cases here share: all of ../branchsite/common.py, and distant hosts."""
import os, sys
sys.dont_write_bytecode = True
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from branchsite.common import *
import lines


def distant(net, hosts, round_trip):
    """Has the router hold each packet from these hosts for that long."""
    lines.long(round_trip)
    sh("ip -batch -", "rule del pref 900\n" + "".join(f"rule add pref 900 iif v{net.ip[h].split('.')[2]} table 9\n" for h in hosts))
