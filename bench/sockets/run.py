"""Times TCP ports against this process, on the loopback address: run.py [EXECUTABLE]."""

import resource
import socket
import subprocess
import sys
import time
from pathlib import Path

LINE = b"AAPL,182.25,182.27,300,1767225600123\n"
LINE_COUNT = 5_000_000
ROUND_TRIP_COUNT = 20_000
IDLE_COUNT = 10_000
IDLE_SECONDS = 20
SERVER = f"""
(define listener (tcp-listen 0))
(format #t "~a~%" (tcp-listener-port listener))
(define (echo-lines input output)
  (do ((line (read-line input) (read-line input))) ((eof-object? line) (close-port output))
    (write-string line output) (newline output) (flush-output-port output)))
(let-values (((input output) (tcp-accept listener)))
  (do () ((eof-object? (read-line input))))
  (close-port output))
(let-values (((input output) (tcp-accept listener)))
  (do ((count 0 (+ count 1))) ((= count {LINE_COUNT})) (write-string "{LINE.decode()}" output))
  (close-port output))
(do () (#f) (let-values (((input output) (tcp-accept listener)))
              (spawn (lambda () (echo-lines input output)))))"""


def read_cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100


def measure_server(address: tuple[str, int], pid: int) -> None:
    for title, data in ("read", LINE * LINE_COUNT), ("written", b""):
        with socket.create_connection(address) as peer:
            start_time = time.perf_counter()
            peer.sendall(data)
            peer.shutdown(socket.SHUT_WR)
            while peer.recv(1 << 20):
                pass
            print(f"{LINE_COUNT / (time.perf_counter() - start_time) / 1e6:.1f} M lines/s {title}")
    peers = [socket.create_connection(address) for _ in range(IDLE_COUNT)]
    start_time = time.perf_counter()
    for peer in peers[:1] * ROUND_TRIP_COUNT + peers:
        peer.sendall(LINE)
        assert peer.recv(100) == LINE
    seconds = (time.perf_counter() - start_time) / (ROUND_TRIP_COUNT + IDLE_COUNT)
    print(f"{seconds * 1e6:.0f} µs per echo")
    start_cpu_seconds = read_cpu_seconds(pid)
    time.sleep(IDLE_SECONDS)
    load = (read_cpu_seconds(pid) - start_cpu_seconds) / IDLE_SECONDS
    status = Path(f"/proc/{pid}/status").read_text().splitlines()
    print(f"{IDLE_COUNT} idle connections: {load:.1%} of a core;",
          *(" ".join(line.split()) for line in status if line.startswith(("Threads", "VmRSS"))))


def main() -> None:
    _, limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    command = [sys.argv[1] if sys.argv[1:] else "build/alate", "eval", "--threads=2", SERVER]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        assert server.stdout
        try:
            measure_server(("127.0.0.1", int(server.stdout.readline())), server.pid)
        finally:
            server.kill()


if __name__ == "__main__":
    main()
