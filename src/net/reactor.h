#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/time.h"
#include "net/connection.h"

namespace alate {

/// Owns connections, listeners and timers, and drives them from its caller's thread.
///
/// One iteration is prepare_wait(), wait_for_events() and dispatch_events(). The class is not
/// thread-safe, but wait_for_events() and interrupt_wait() may run beside the other methods, so
/// the caller can release its lock while it waits. A callback must tolerate a spurious event.
class Reactor {
 public:
  using Callback = std::function<void()>;

  Reactor();

  /// Optional. It ends each flush_connections(), and writes output that belongs to no connection.
  Callback on_flush;

  Connection& add_connection(std::unique_ptr<Stream> stream);
  void add_listener(FileDescriptor listener, std::function<void(FileDescriptor)> on_accept);
  /// Closes the listener. Not for its own `on_accept`.
  void remove_listener(int descriptor);
  void start_timer(Duration delay, Callback callback);

  void watch_descriptor(int descriptor, uint32_t epoll_events, Callback callback);
  void set_watched_events(int descriptor, uint32_t epoll_events);
  void unwatch_descriptor(int descriptor);

  /// Returns how long the next wait may last, which is at most `timeout`. Input on a ring ends
  /// the wait only if it has at least `urgency`.
  Duration prepare_wait(Duration timeout, Urgency urgency = Urgency::kDeferrable);
  void wait_for_events(Duration timeout);
  /// Runs callbacks and due timers. Returns whether there was any I/O event.
  bool dispatch_events();
  /// One whole iteration that does not block, while another thread may be in the middle of its own.
  bool dispatch_events_beside_wait();

  /// Ends the current wait_for_events(), or else the next one that would block.
  void interrupt_wait();

  /// Writes the queued frames of every connection, or of those that `is_selected`.
  void flush_connections(bool (*is_selected)(const Connection&) = nullptr);
  bool has_unsent_output() const;
  /// Calls ByteQueue::release_unused_storage on the queues of every connection.
  void release_unused_buffers();

 private:
  friend class Connection;

  enum class WaitState : uint8_t { kRunning, kBlocked, kInterrupted };

  void accept_connections(int listener, const std::function<void(FileDescriptor)>& on_accept);
  void start_polling(Connection& connection);
  void destroy_connection(Connection& connection);
  bool run_callbacks(std::span<const epoll_event> events);
  void run_due_timers();

  FileDescriptor epoll_;
  FileDescriptor interrupt_event_;
  std::atomic<WaitState> wait_state_ = WaitState::kRunning;
  Instant wait_deadline_ = Instant::min();  // The minimum outside a blocking wait.
  std::array<epoll_event, 256> ready_events_;
  size_t ready_event_count_ = 0;

  std::vector<Callback> callbacks_by_descriptor_;
  std::multimap<Instant, Callback> timers_;
  std::vector<FileDescriptor> listeners_;
  std::unordered_map<Connection*, std::unique_ptr<Connection>> connections_;
  std::vector<Connection*> unflushed_connections_;
  /// The rings that are read in every iteration. All others have requested a notification.
  std::vector<Connection*> polled_connections_;
};

}  // namespace alate
