#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "net/file_descriptor.h"
#include "objects/input_port.h"
#include "process/accounting/memory_share.h"

namespace alate {

/// A socket that counts as one open file.
struct ReservedSocket {
  MemorySharePtr share;
  std::shared_ptr<void> reservation;
  FileDescriptor descriptor;
};

/// A program's connection, which its two ports share. It has the unsent output, for which the
/// share pays, and the first error of each direction. No method blocks, and all are thread-safe.
///
/// It sends FIN after the output, once the output port is closed or both ports are gone. If a
/// socket is closed with unread input, or gets input afterwards, the kernel resets the connection
/// and discards the output that it has not delivered. So after both ports, the socket stays open
/// and discards its input until the peer has all output, or has taken none for two minutes.
class TcpConnection final : public InputSource, public std::enable_shared_from_this<TcpConnection> {
 public:
  /// Throws std::system_error.
  static std::shared_ptr<TcpConnection> create(ReservedSocket socket, std::string_view peer_name);
  TcpConnection(ReservedSocket socket, std::string_view peer_name);
  ~TcpConnection() override;

  bool is_readable() override;
  ssize_t read_bytes(std::span<char> bytes) override;
  void call_when_readable(std::function<void()> callback) override;
  void close_input() override;

  // These return zero or an errno, which is EAGAIN if the peer is behind.

  int prepare_append();
  /// Never returns EAGAIN. The bytes are sent within a few milliseconds.
  int append_output(ByteView bytes);
  int flush_output();
  /// Whether close_output() need not wait for the peer.
  bool prepare_close();
  /// Never returns EAGAIN.
  int close_output();

  /// For an output port that is collected.
  void drop_output();
  void call_when_writable(std::function<void()> callback);

  /// The peers' names of the connections whose output port is gone and has undelivered output.
  static std::vector<std::string> list_closing_connections();
  /// For a node that exits: ends every connection as if its ports were closed. They then wait
  /// forever.
  static void end_connections();
  /// The same, and blocks until each has ended. Returns a message for each of the first connections
  /// whose output has failed without raising.
  static std::vector<std::string> finish_connections();

 private:
  enum class OutputState : uint8_t { kOpen, kDropped, kClosed };
  class Sender;

  // These need the mutex.

  size_t get_unsent_size() const { return buffer_.size() - offset_; }
  bool is_ending() const { return !is_input_open_ && output_state_ != OutputState::kOpen; }
  int send_bytes(ByteView& bytes);
  int send_buffer();
  void update_charge();
  /// Returns `error`, which a port is about to raise unless it is zero or EAGAIN.
  int record_result(int error);
  void record_error(int error);
  void abort_after_timeout();
  void discard_input();
  /// Returns the number of bytes that the kernel has and the peer has not acknowledged.
  size_t update_progress();
  bool has_stalled() const;
  bool has_peer_vanished() const;
  void schedule_delivery();
  void continue_discarding();
  /// Does what is due, and schedules the next call if work remains.
  void advance_delivery();
  void call_when_ready(Readiness readiness, std::function<void()> callback);

  const std::string peer_name_;
  std::mutex mutex_;
  ReservedSocket socket_;
  Bytes buffer_;
  size_t offset_ = 0;
  int64_t charged_size_ = 0;
  int input_error_ = 0;
  int output_error_ = 0;
  OutputState output_state_ = OutputState::kOpen;
  bool is_input_open_ = true;
  bool has_input_ended_ = false;  // It is known only after close_input().
  bool has_sent_fin_ = false;
  bool is_blocked_ = false;  // The kernel has refused a part of `buffer_`.
  bool is_error_raised_ = false;
  bool is_exiting_ = false;
  bool is_finished_ = false;
  uint64_t sent_size_ = 0;
  uint64_t acknowledged_size_ = 0;
  Instant progress_time_;
  Instant due_time_ = Instant::max();  // Of the next advance_delivery(), if work remains.
  Instant next_peer_check_time_;
};

}  // namespace alate
