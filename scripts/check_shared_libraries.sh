#!/usr/bin/env bash
# Fails unless build/alate can run when copied alone to a machine that has only glibc.
set -euo pipefail
cd "$(dirname "$0")/.."
libraries=$(ldd build/alate)
if grep -vE 'linux-vdso|ld-linux|lib[cm]\.so' <<<"$libraries"; then
  echo "build/alate depends on the shared libraries above" >&2
  exit 1
fi
