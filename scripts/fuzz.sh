#!/usr/bin/env bash
# Usage: fuzz.sh [SECONDS [TARGET...]]
# Runs each libFuzzer target of tests/fuzz for SECONDS, by default 10, under AddressSanitizer and
# UndefinedBehaviorSanitizer. Corpora and failing inputs are kept in build-fuzz. SEED selects
# the random seed.
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=${1:-10}
job_count=${JOBS:-$(nproc)}
targets=("${@:2}")
((${#targets[@]})) || targets=(reader csv python table value verifier frame)

scripts/install_packages.sh build fuzz
cmake -S . -B build-fuzz -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 \
  -DALATE_SANITIZE=address,undefined,fuzzer-no-link >/dev/null
cmake --build build-fuzz -j "$job_count" --target write_value_seeds "${targets[@]/%/_fuzzer}"

# LeakSanitizer does not scan the shared space, and so misses the pointers in node objects.
export ASAN_OPTIONS=detect_leaks=0
cd build-fuzz
mkdir -p corpus/{reader,csv,python,table,value,verifier,frame}
tests/fuzz/write_value_seeds corpus/value
cp ../tests/golden/stored_values_*.bin corpus/value
cat ../tests/scheme/*/*.scm | split --lines=20 --suffix-length=4 - corpus/reader/seed-
# The first byte of a CSV input selects the options: none, or a first column of dates.
for path in ../tests/scheme/data/exports/*.csv; do
  { printf '\0'; cat "$path"; } >"corpus/csv/${path##*/}"
done
printf '@time\n2027-01-08T09:30:00.5+01:00\n1/13/2027 1:30 PM EST\n' >corpus/csv/times.csv
printf '\1\0\0\0\0\0\0\0vl\2\0\0\0\0\0\0\0vTF' >corpus/python/list
printf '\1\1a\5\0\1\0\0\0\0\0\0\0\0\0\0\1\0\1\1\0\0\0\0\0\0\0\1\0\1x\0' >corpus/table/strings
printf '%s\n' "${targets[@]}" | xargs -P "$job_count" -I{} \
  env tests/fuzz/{}_fuzzer -max_total_time="$seconds" -max_len=6000 -timeout=30 -verbosity=0 \
  -seed="${SEED:-1}" -print_final_stats=1 -artifact_prefix={}- corpus/{}
