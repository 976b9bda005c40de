#!/usr/bin/env bash
# Usage: fuzz.sh [SECONDS [TARGET...]]
# Runs each libFuzzer target of tests/fuzz (reader, value, verifier, frame) for SECONDS, by default
# 10, under AddressSanitizer and UndefinedBehaviorSanitizer. Corpora and failing inputs are kept in
# build-fuzz. SEED selects the random seed.
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=${1:-10}
job_count=${JOBS:-$(nproc)}
targets=("${@:2}")
((${#targets[@]})) || targets=(reader value verifier frame)

scripts/install_packages.sh build fuzz
cmake -S . -B build-fuzz -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 \
  -DALATE_SANITIZE=address,undefined,fuzzer-no-link >/dev/null
cmake --build build-fuzz -j "$job_count" --target write_value_seeds "${targets[@]/%/_fuzzer}"

# LeakSanitizer does not scan the shared space, and so misses the pointers in node objects.
export ASAN_OPTIONS=detect_leaks=0
cd build-fuzz
mkdir -p corpus/{reader,value,verifier,frame}
tests/fuzz/write_value_seeds corpus/value
cp ../tests/golden/stored_values_*.bin corpus/value
cat ../tests/scheme/*/*.scm | split --lines=20 --suffix-length=4 - corpus/reader/seed-
printf '%s\n' "${targets[@]}" | xargs -P "$job_count" -I{} \
  env tests/fuzz/{}_fuzzer -max_total_time="$seconds" -max_len=6000 -timeout=30 -verbosity=0 \
  -seed="${SEED:-1}" -print_final_stats=1 -artifact_prefix={}- corpus/{}
