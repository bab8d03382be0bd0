"""All of small_depots.py, and distant hosts."""
import os, sys
from small_depots import *
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../machines"))
import lines


def distant(net, hosts, round_trip):
    """Has the router hold each packet from these hosts for that long."""
    lines.long(round_trip)
    sh("ip -batch -", "rule del pref 900\n" + "".join(f"rule add pref 900 iif v{net.ip[h].split('.')[2]} table 9\n" for h in hosts))
