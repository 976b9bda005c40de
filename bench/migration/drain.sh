#!/usr/bin/env bash
# Usage: drain.sh [PROCESS_COUNT] [BASE_PORT]
# Times `alate drain` of one of four local nodes, whose processes are linked to a client, then
# restarts that node and checks that every process still answers.
set -euo pipefail
alate=${ALATE:-build/alate}
process_count=${1:-15000}
base_port=${2:-9420}
directory=$(mktemp -d)
export ALATE_SECRET_FILE=$directory/secret
(umask 077 && head -c 24 /dev/urandom | base64 >"$ALATE_SECRET_FILE")
trap '"$alate" cluster stop --dir "$directory/cluster" >/dev/null; rm -r "$directory"' EXIT
"$alate" cluster start --nodes 4 --threads 2 --dir "$directory/cluster" --base-port "$base_port" \
  >/dev/null

coproc "$alate" repl --connect "127.0.0.1:$base_port"
expect_true() {
  echo "$1" >&"${COPROC[1]}"
  read -r -t 60 result <&"${COPROC[0]}"
  [[ $result == '#t' ]] || { echo "expected #t, but got $result" >&2 && exit 1; }
}
expect_true "
  (define (serve index) (recv (('call from _) (reply from index) (serve index))))
  (define indexes (iota $process_count))
  (define pids (map (lambda (index) (spawn-link 'n1 (lambda () (serve index)))) indexes))
  (define (check-processes) (equal? (map (lambda (pid) (call pid 'index)) pids) indexes))
  (check-processes)"
TIMEFORMAT='drain_seconds %R'
time "$alate" drain n1 --connect "127.0.0.1:$base_port" >/dev/null
"$alate" cluster restart n1 --dir "$directory/cluster" >/dev/null
expect_true '(check-processes)'
echo '(exit 0)' >&"${COPROC[1]}"
wait
