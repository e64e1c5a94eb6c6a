"""The systems, workloads and reports of bench/compare.py."""
