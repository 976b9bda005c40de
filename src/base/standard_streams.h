#pragma once

#include <functional>
#include <string_view>

// Ordered output to stdout and stderr. A thread of its own writes the queued text, so a slow reader
// or a stalled disk delays no caller of enqueue_output. Every function is thread-safe.

namespace alate {

/// Removes from `bytes` what it writes to `descriptor`. Returns zero, or the errno that stopped it.
/// With `may_wait` it waits for a nonblocking descriptor instead of returning EAGAIN.
int write_to_descriptor(int descriptor, std::string_view& bytes, bool may_wait);

/// Queues `text`, which is written within a few milliseconds. After a write to stdout has failed,
/// it instead writes at once until one succeeds, and returns the errno. Otherwise it returns zero.
int enqueue_output(int descriptor, std::string_view text);
/// Whether writers should wait for call_when_output_written.
bool is_output_queue_full();
/// Calls `callback`, on any thread, once the text that is now queued has been written or lost.
void call_when_output_written(std::function<void()> callback);
/// Discards the callbacks that have not run, and waits for those that are running.
void cancel_output_callbacks();
/// Writes `line` to stderr, and blocks only briefly. Lines are dropped with a count if many wait.
void write_log_line(std::string_view line);

/// Blocks until the queued text has been written.
void flush_standard_streams();
/// The errno of the latest write to stdout, or zero if that has succeeded.
int get_output_failure();
/// Prints `message` to stderr, and makes finish_output fail.
void report_lost_output(std::string_view message);
/// For a server, whose exit status does not depend on its log.
void ignore_output_errors();
/// Flushes stdout and stderr. Returns `exit_status`, or 1 if that is zero and output has been lost.
int finish_output(int exit_status);
/// Makes std::cout and std::cerr write in order with the queue, and retry interrupted writes.
void redirect_iostreams();

}  // namespace alate
