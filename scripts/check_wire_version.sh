#!/usr/bin/env bash
# Fails if a commit has rewritten a golden encoding without incrementing the wire version.
set -euo pipefail
cd "$(dirname "$0")/.."
commits=$(git log --no-renames --diff-filter=MD --oneline -- tests/golden/wire_*)
if [[ $commits ]]; then
  printf 'These commits changed an encoding, but not kWireVersion:\n%s\n' "$commits" >&2
  exit 1
fi
