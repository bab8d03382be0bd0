"""All of restarts.py, and proposals as files."""
from restarts import *


def export(c, node, proposal, file):
    with open(file, "w") as f:
        subprocess.run([c.binary, "proposal", "export", proposal, "--dir", node], stdout=f, check=True)
