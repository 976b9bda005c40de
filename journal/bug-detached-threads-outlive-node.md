# Detached threads outlived the node, or crashed their creator

**Found by:** CI, which failed once at the teardown of `test_foreign.py::test_library_travels_with_the_procedure` under ThreadSanitizer. A model tester
repeated it in 3 of 202 runs. Another model tester traced a client's SIGSEGV on 150 machines to `pthread_detach`, and forced it with a breakpoint
(`messages/host_name_lookup_crashes_preempted_client`, 7 of 7 runs).

**Causes.** Nine places called `std::thread::detach`.

1. The supervisor of helpers called `RequestToken::complete`, and nothing ordered that before `~Scheduler` freed the `Runtime`. The descriptor pollers and the
   name lookup of `tcp-connect` had the same race. The poller's callbacks also reach `ProxyHome`, which the node destroys earlier still.
2. glibc 2.36 reads a thread's descriptor after it has marked the thread as detached. If the caller is preempted there, a short thread has exited and its stack is gone.

**Options.**

| Option | Verdict |
| --- | --- |
| Join every thread when the node stops | Not possible for four kinds. `getaddrinfo`, a write to a hung disk and a write to a full pipe cannot be interrupted, so an exit would hang. |
| Never destroy the node, and end with `_exit` | Hides the race from the product, but the unit tests make several schedulers, and LeakSanitizer would be lost. |
| Threads that are created detached, and a gate around every use of the node | Chosen. |

**Fix.** `start_background_thread` creates the thread with `PTHREAD_CREATE_DETACHED`. It also blocks signals and leaves the idle scheduling class, which three of
the nine places did by hand and the others had forgotten. `bind_to_node` wraps a callback in a shared lock and a generation. `~Node` and `~Scheduler` call
`cancel_node_callbacks`, which waits for the running ones and disables the rest. A callback that registers its successor does so under the shared lock, so the
successor has the old generation. The poller binds every callback itself, so a caller cannot forget it.

My first design swapped in a new gate and then closed the old one. A running `finish_connection` would have bound its successor to the new gate.

**Cost.** One allocation and one uncontended shared lock for each wait for a descriptor, beside its two `epoll_ctl` calls.

**Tests.** `tests/unit/base/background_thread_test.cpp`; `scripts/lint.sh` refuses `detach`. The ptrace case is marked `long`.
