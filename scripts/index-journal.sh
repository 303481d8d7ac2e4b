#!/bin/sh
# Rewrites journal/README.md from the titles of the journal's entries.
set -eu
cd "$(dirname "$0")/../journal"
export LC_ALL=C

# list_entries HEADING DIRECTORY
list_entries() {
	printf '\n## %s\n\n' "$1"
	awk 'FNR == 1 { print "- [" substr($0, 3) "](" FILENAME ")" }' "$2"/*.md
}

{
	cat <<'END'
# Journal

Each entry records a problem, the options that were tried with their numbers, and what failed. It describes the code of its time, in the terms of its time.
[Targets](targets.md) has each target's measured value. `scripts/index-journal.sh` writes this page.
END
	list_entries 'Design decisions' design
	list_entries 'Reviews and independent checks' reviews
	list_entries Bugs bugs
} >README.md
