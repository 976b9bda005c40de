#!/usr/bin/env bash
# Usage: lint.sh [FILE... | --since BRANCH]
# Checks the given files, those that have changed since the checkout left BRANCH, or every tracked
# file. clang-tidy checks a header through the source file of the same name.
set -uo pipefail
cd "$(dirname "$0")/.."
if [[ ${1:-} == --since ]]; then
  files=$(git diff --name-only --diff-filter=d --merge-base "$2" &&
    git ls-files --others --exclude-standard) || exit 1
elif (($#)); then
  files=$(printf '%s\n' "$@")
else
  files=$(git ls-files) || exit 1
fi
select_files() { grep -E "$1" <<<"$files" || true; }
select_translation_units() {
  select_files '\.(cpp|h)$' | sed 's/\.h$/.cpp/' | sort -u | while read -r path; do
    [[ ! -f $path ]] || echo "$path"
  done
}

cmake -S . -B build-lint -G Ninja -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON >/dev/null || exit 1
# clang-tidy would check a file once for each target that compiles it.
/usr/bin/python3 - build-lint/compile_commands.json <<'END' || exit 1
import json, pathlib, sys
path = pathlib.Path(sys.argv[1])
commands = {command["file"]: command for command in reversed(json.loads(path.read_text()))}
path.write_text(json.dumps(list(commands.values())))
END

status=0
select_files '\.(cpp|h)$' | xargs -r clang-format --dry-run --Werror || status=1
if select_files '\.(cpp|h)$' | xargs -r grep -nE '\.detach\(\)|pthread_detach\(' |
  grep -v 'machine\.detach()'; then
  echo "Detaching a started thread can crash. Join it, or use start_background_thread." >&2
  status=1
fi
select_files '\.py$' | xargs -r /usr/bin/python3 -m flake8 || status=1
select_files '\.py$' | sed '/^tests\//d' | xargs -r dirname | sort -u |
  xargs -r -I{} sh -c '/usr/bin/python3 -m mypy --no-error-summary "$1"/*.py' _ {} || status=1
# Older versions also match every declaration in the system headers, and take over twice as long.
select_translation_units |
  xargs -r -n 1 -P "${JOBS:-$(nproc)}" clang-tidy-22 -p build-lint --quiet 2>&1 |
  sed '/warnings\? generated\.$/d' || status=1
exit $status
