#!/usr/bin/python3
"""As setting_cost.py, for jobs whose every block bumps a counter and prints a line."""

import sys

from setting_cost import compare_variants

if __name__ == "__main__":
    sys.exit(compare_variants({"silent": {"reports_progress": False},
                               "progress": {"reports_progress": True}}))
