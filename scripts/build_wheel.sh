#!/usr/bin/env bash
# Usage: build_wheel.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Builds a wheel of python/ that includes the executables of BUILD_DIRECTORY.
set -euo pipefail
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cp -r "$(dirname "$0")"/../python/{alate,pyproject.toml} "$staging_directory"
cmake --install "$1" --strip --prefix "$staging_directory/alate/prefix" >/dev/null
glibc_version=$(getconf GNU_LIBC_VERSION | tr -c '0-9\n' ' ' | xargs | tr ' ' _)
printf '[bdist_wheel]\nplat_name = manylinux_%s_%s\n' "$glibc_version" "$(uname -m)" \
  >"$staging_directory/setup.cfg"
/usr/bin/python3 -m pip wheel --quiet --no-index --no-deps --no-build-isolation \
  --wheel-dir "$2" "$staging_directory"
