#!/usr/bin/env bash
# Usage: [SHAPES=GLOB] [DATASET_COUNTS='1 40 640'] [DURATION=1] run.sh ALATE CLIENT_OPTION...
# Runs each shape of a desk VaR in jobs/ from one closed-loop client, and checks every answer.
# Example: run.sh build/alate --connect HOST:PORT
set -uo pipefail
directory=$(realpath "$(dirname "$0")")
status=0
for shape in "$directory"/jobs/${SHAPES:-*}.scm; do
  for dataset_count in ${DATASET_COUNTS:-1 40 640}; do
    printf '%-20s' "$(basename "$shape" .scm)"
    timeout 120 "$1" run "${@:2}" "$directory/driver.scm" -- \
      "$shape" "$dataset_count" "${DURATION:-1}" || { echo "failed with status $?"; status=1; }
  done
done
exit $status
