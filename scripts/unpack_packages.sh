#!/usr/bin/env bash
# Usage: unpack_packages.sh PACKAGE...
# Unpacks Debian packages into the working directory without installing them.
set -euo pipefail
# Private package lists need no privilege, and are current even if the system's are missing or old.
mkdir -p lists/partial
apt=(apt-get -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/lists")
"${apt[@]}" update
"${apt[@]}" download "$@"
for archive in ./*.deb; do
  dpkg -x "$archive" .
done
rm -r lists ./*.deb
