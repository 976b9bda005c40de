#!/usr/bin/env bash
# Usage: fetch_duckdb.sh DIRECTORY
# Downloads alate-duckdb.so and its licence into DIRECTORY. Debian has no DuckDB, so they come from
# its makers' npm package. Without them, everything but SQL and Parquet works.
set -euo pipefail
version=2.0.1-r.2
case $(uname -m) in
  x86_64) platform=x64 checksum=54e7d80e9a4ff43c1b630bba24b9c5a60720797bc1d7ea3d4aa1644ba090cd54 ;;
  aarch64) platform=arm64 checksum=b103a8c0baed832573e7dfb82f9fcd69c19230f4616f4153f6b508789cc044e2 ;;
  *) echo "DuckDB has no package for $(uname -m)" >&2 && exit 1 ;;
esac
command -v npm >/dev/null || "$(dirname "$0")/install_packages.sh" duckdb
staging_directory=$(mktemp -d "$1/duckdb.XXXXXX")
trap 'rm -rf "$staging_directory"' EXIT
cd "$staging_directory"
archive=$(npm pack --silent --prefer-offline "@duckdb/node-bindings-linux-$platform@$version")
sha256sum --check --quiet <<<"$checksum  $archive"
tar --extract --touch --file "$archive"
mv package/LICENSE ../duckdb-license
mv package/libduckdb.so ../alate-duckdb.so
