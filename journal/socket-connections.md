# A connection is one object

**Problem.** A socket's ports were a file input port and a file output port on one descriptor. So the buffer, the error and the lifetime each belonged to one port.
A model tester found six failures that follow from that, three of them silent:

| Case | Cause |
| --- | --- |
| `collected_output_port_half_closes_live_socket` | The destructor of the output port sent FIN while the input was in use. |
| `socket_reset_reads_as_end_of_file_after_write` | The kernel gives ECONNRESET to one system call. The background flush took it, and the read then saw a normal end. |
| `exit_discards_socket_output_of_temporary_server` | Only a client waited for its sockets. Temporary servers are killed. |
| `dropped_socket_output_exceeds_max_memory` | A collected port moved its buffer to a thread that nobody paid for. |
| `socket_close_and_exit_wait_forever_for_stalled_peer` | The timeout and the discarding of input began only once the port's buffer was empty. |
| `socket_read_after_request_outlasts_two_minutes` | Keepalive probes pause while output is unacknowledged. |

**Design.** `TcpConnection` (`src/node/sockets`) has the charged buffer, a sticky error for each direction, the state of both ports and one function, `advance_delivery`, that
sends, half-closes, discards input, times out and frees the descriptor. The ports only forward. One thread calls it while work remains: after 5 ms, and up to every 250 ms for a peer
that makes no progress. A node's exit, a client's flush of its temporary servers and a drain all wait for the same objects. `FileOutputPort` no longer knows sockets.

| Option | Why not |
| --- | --- |
| `TCP_USER_TIMEOUT`, as the tester proposed | Since Linux 5.11 it also ends a connection whose live peer has had a zero window for that long. A writer may wait for a slow peer without limit. The connection reads `TCP_INFO` instead: retransmissions, and no acknowledgement for two minutes. |
| Send from the descriptor poller | A socket is nearly always writable, so each small write would be a packet and two `epoll_ctl` calls. |
| A `close-port` that never waits | A loop that sends large reports to a slow peer would get a limit error instead of backpressure. It waits, but at most until the peer has taken nothing for two minutes. |
| A limit error for a write that exceeds the share | The usage includes garbage. The buffer is only charged, and the share's usual rules apply. |
| One sticky error for both directions | EPIPE also follows a peer's orderly close. Its input is complete, and must end normally. |

A connection that gives up is reset, so that the peer cannot take a part of the output for all of it. For the same reason `SO_LINGER` is zero while the kernel has refused a part of
the buffer: `alate cluster stop` kills a node after 3 s.

**Costs.** A SIGTERM can wait up to two minutes for a peer that has only just stalled. A write after a failed background send now raises at once, not at the next flush.
The timings are in bug-round.md.

**Tests.** The six cases; `test_sockets.py::test_random_operations_follow_the_model_of_a_connection`, of which 3 of 6 seeds fail without the change; `test_program_end.py`.
My first version of the model dropped a port with `(define output #f)`. That frees nothing after `define-values`, before this change too.
