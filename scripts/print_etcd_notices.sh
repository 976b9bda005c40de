#!/usr/bin/env bash
# Usage: print_etcd_notices.sh > packaging/etcd-dependencies
# Prints the licence notices of the Go sources that Debian's etcd was built with. Run it after
# `apt-get update` when the version of etcd changes.
set -euo pipefail
unpack_packages=$(realpath "$(dirname "$0")/unpack_packages.sh")
sources=$(apt-cache show --no-all-versions etcd-server etcd-client |
  sed -n 's/^Built-Using: //p' | sed 's/ ([^)]*)//g' | tr -s ', ' '\n' | sort -u)
# Every binary package of a source has its notice. The -dev or -src one has the Go code.
mapfile -t packages < <(apt-cache dumpavail | awk -v sources="$sources" '
  BEGIN { count = split(sources, names); for (i = 1; i <= count; ++i) selected[names[i]] = "" }
  $1 == "Package:" { package = $2; source = $2 }
  $1 == "Source:" { source = $2 }
  $0 == "" && source in selected && package ~ /-(dev|src)$/ && selected[source] == "" {
    selected[source] = package
  }
  END { for (name in selected) print selected[name] == "" ? name : selected[name] }' | sort)

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cd "$directory"
"$unpack_packages" "${packages[@]}"
for package in "${packages[@]}"; do
  printf '======== %s ========\n\n' "$package"
  cat "usr/share/doc/$package/copyright"
  echo
done
