#!/usr/bin/env bash
# Fails if the golden encodings differ from those of a release that had the same wire version.
# Each line of the list below has a release, its wire version, and the checksum of those encodings.
set -euo pipefail
export LC_ALL=C
cd "$(dirname "$0")/.."
list=tests/golden/released_wire_versions.txt

report_failure() {
  printf '%s\n' "$1" >&2
  exit 1
}

release=$(sed -n 's/^project(alate VERSION \([0-9.]*\).*/\1/p' CMakeLists.txt)
version=$(sed -n 's/.* kWireVersion = \([0-9]*\);/\1/p' src/net/routed_frame.h)
checksum=$(cat tests/golden/wire_"$version"_* | sha256sum | cut -d' ' -f1)

while read -r old_release old_version old_checksum; do
  if ((version < old_version)) || [[ $version == "$old_version" && $checksum != "$old_checksum" ]]; then
    report_failure "The encodings differ from those of $old_release: raise kWireVersion above $old_version."
  fi
done <"$list"

# A tree without unreleased changes is a release, and so is the first with a new release number.
entry="$release $version $checksum"
if ! grep -qF "$release " "$list" || ! { grep -q '^## Unreleased' CHANGELOG.md || grep -qxF "$entry" "$list"; }; then
  report_failure "Release $release must append this line to $list: $entry"
fi

removed_line_count=$({ git log --format= --numstat --no-renames -- "$list" && git diff --numstat HEAD -- "$list"; } |
  awk '{ count += $2 } END { print count + 0 }')
((removed_line_count == 0)) || report_failure "A line of $list has been changed or removed."
