#!/usr/bin/env bash
# Usage: install_packages.sh GROUP...
# Installs the missing Debian packages of each scripts/packages/GROUP.txt.
set -euo pipefail
cd "$(dirname "$0")/packages"
if ! command -v dpkg-query >/dev/null; then
  echo "Not a Debian system: install the equivalents of the packages listed in $PWD." >&2
  exit 0
fi
missing=()
for group in "$@"; do
  while read -r package; do
    status=$(dpkg-query -W -f='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed* ]] || missing+=("$package")
  done <"$group.txt"
done
((${#missing[@]})) || exit 0
as_root=()
((EUID == 0)) || as_root=(sudo)
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
  apt-get install -y -qq --no-install-recommends "${missing[@]}"
