#pragma once

#include <atomic>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "net/file_descriptor.h"

namespace alate {

enum class HelperStatus : uint8_t { kSucceeded, kFailed, kLacksDependency };

/// One end of the connection between a node and a helper process.
///
/// Both map one growing file, which holds a request and then the reply. Only the end whose turn it
/// is uses it. A socket wakes an end that sleeps, and reports the exit of the other. A node treats
/// the memory as untrusted, because a library may overwrite it at any time.
class HelperChannel {
 public:
  enum class End : uint8_t { kNode, kHelper };
  enum class WaitResult : uint8_t { kReady, kTimedOut, kClosed };

  /// Every method throws std::system_error if the file cannot grow or be mapped.
  HelperChannel(End end, FileDescriptor memory, FileDescriptor socket);
  HelperChannel(const HelperChannel&) = delete;
  HelperChannel& operator=(const HelperChannel&) = delete;
  ~HelperChannel();

  int get_memory_descriptor() const { return memory_.get(); }
  int get_socket() const { return socket_.get(); }

  // Each append may move the content.

  size_t get_size() const { return size_; }
  char* get_data() const { return mapping_ + kHeaderSize; }
  ByteView get_content() const { return {get_data(), size_}; }
  void truncate(size_t size) { size_ = size; }
  /// Appends `count` bytes of any value, and returns the first.
  char* extend(size_t count) {
    if (size_ + count > mapping_size_ - kHeaderSize) grow_file(size_ + count);
    return get_data() + std::exchange(size_, size_ + count);
  }
  void write_raw(ByteView bytes) { copy_bytes(bytes, extend(bytes.size())); }
  void write_fixed(auto field) { write_raw(view_as_bytes(&field)); }
  /// For ByteReader::read_bytes.
  void write_bytes(ByteView bytes) {
    write_varint(bytes.size());
    write_raw(bytes);
  }
  void write_varint(uint64_t number);

  /// The turn passes to the other end.
  void send_message(HelperStatus status = HelperStatus::kSucceeded);
  /// Waits for the turn of this end. Throws DecodeError if the message has an invalid size.
  WaitResult await_message(std::optional<Duration> timeout);
  HelperStatus get_status() const { return get_header().status; }

 private:
  struct Header {
    std::atomic<uint32_t> turn;  ///< An End, plus kSleepingFlag if the other one needs a wakeup.
    HelperStatus status;
    uint8_t should_spin;
    uint64_t size;
  };
  static constexpr size_t kHeaderSize = 64;
  static constexpr uint32_t kSleepingFlag = 2;

  Header& get_header() const { return *reinterpret_cast<Header*>(mapping_); }
  bool has_turn() const { return (get_header().turn & ~kSleepingFlag) == own_turn_; }
  void grow_file(size_t content_size);
  void map_file();
  bool spin_until_turn();
  WaitResult sleep_until_turn(std::optional<Duration> timeout);

  const uint32_t own_turn_;
  FileDescriptor memory_;
  FileDescriptor socket_;
  char* mapping_ = nullptr;
  size_t mapping_size_ = 0;
  size_t size_ = 0;
  bool is_sleeping_ = false;
  bool should_spin_ = false;
  // The node decides for both ends whether to spin.
  uint32_t slow_spin_count_ = 0;
  uint32_t sleeps_until_spin_ = 1;
};

}  // namespace alate
