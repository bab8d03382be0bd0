"""What the scripts here share. $V0_9 names the program of 0.9.0."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../desk"))
from desk import *
