#!/usr/bin/env bash
# Usage: lint.sh [FILE...]
# Checks the given files, or every tracked file.
set -uo pipefail
cd "$(dirname "$0")/.."
if (($#)); then files=$(printf '%s\n' "$@"); else files=$(git ls-files); fi
select_files() { grep -E "$1" <<<"$files" || true; }
cmake -S . -B build-lint -G Ninja -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON >/dev/null || exit 1
status=0
select_files '\.(cpp|h)$' | xargs -r clang-format --dry-run --Werror || status=1
select_files '\.py$' | xargs -r /usr/bin/python3 -m flake8 || status=1
select_files '\.py$' | sed '/^tests\//d' | xargs -r dirname | sort -u |
  xargs -r -I{} sh -c '/usr/bin/python3 -m mypy --no-error-summary "$1"/*.py' _ {} || status=1
select_files '\.cpp$' | xargs -r -n 1 -P "${JOBS:-$(nproc)}" clang-tidy -p build-lint --quiet 2>&1 |
  sed '/warnings\? generated\.$/d' || status=1
exit $status
