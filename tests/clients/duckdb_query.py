"""Prints the rows of each SQL statement in its arguments, as JSON."""

import json
import sys

import duckdb

print(json.dumps([duckdb.execute(statement).fetchall() for statement in sys.argv[1:]]))
