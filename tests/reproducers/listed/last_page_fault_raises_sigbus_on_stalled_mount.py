"""Runs last_page_fault_raises_sigbus.py on a mount that stalls, while another one grows the file."""
import os
import runpy

os.environ["FEATURES"] = "remote_growth,stall"
runpy.run_path(os.path.join(os.path.dirname(__file__), "last_page_fault_raises_sigbus.py"))
