"""Runs skipped_holder_loses_unchanged_file.py with a holder that a spare has replaced."""
import os
import runpy
import sys

sys.argv.append("--replace")
runpy.run_path(os.path.join(os.path.dirname(__file__), "skipped_holder_loses_unchanged_file.py"))
