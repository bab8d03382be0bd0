"""All of outage.py, and what the cases about paused signers share."""
from outage import *

STAMP_PRECISION = 5
