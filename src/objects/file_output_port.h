#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "objects/output_port.h"

namespace alate {

/// Writes to a file through a buffer, which keeps the bytes that a failed flush has not
/// written. It never blocks on a pipe. A thread flushes the buffer within a few milliseconds, so
/// that a port that an error or a kill has left open does not later overwrite newer content of its
/// file.
class FileOutputPort final : public OutputPort {
 public:
  /// The device and the inode of a regular file, or zeros.
  using FileId = std::pair<uint64_t, uint64_t>;

  /// Creates or truncates `path`. Returns null if that is a named pipe without a reader. Throws a
  /// file error. `job_task` is the outermost task of the job of `opener`, or is empty.
  static FileOutputPort* try_open(const std::string& path, bool is_binary, GlobalId opener,
                                  GlobalId job_task);
  ~FileOutputPort() override;

  /// Whether flush_all_files has any work for `payer`. It waits for no file.
  static bool has_files(std::optional<PayerId> payer);
  /// Flushes the open files of `payer`, or all, and waits for the readers of pipes if `may_wait`.
  /// Returns a message for each of them that fails, and for each that failed when it was collected.
  static std::vector<std::string> flush_all_files(bool may_wait,
                                                  std::optional<PayerId> payer = std::nullopt);
  /// Flushes the files that `opener` has left open. Throws a file error if one of them fails, or
  /// failed when it was collected, unless a write or flush has already raised for those bytes.
  static void flush_opened_files(GlobalId opener);
  /// The message for a file of `job_task` whose last flush failed without raising, or else an empty
  /// one. Nothing while a write from before `end_time` awaits its flush. It waits for no file.
  static std::optional<std::string> find_job_failure(GlobalId job_task, Instant end_time);
  /// Whether flush_recent_writes() may have any work.
  static bool has_recent_writes();
  /// Makes the current payer's recent writes reach their regular files. It flushes the files
  /// that `caller` has opened on this thread. For the others it waits for a flush thread, but only
  /// until their write is a second old, so that a file system that hangs blocks only its users.
  static void flush_recent_writes(GlobalId caller);

  /// Writes the buffer. After an error the next flush by the program tries again, and raises.
  void flush_buffer();

  bool append_single_byte(char byte) override;
  void call_when_ready(std::function<void()>&& callback) override;

 private:
  FileOutputPort(int descriptor, std::string_view path, uint8_t flags, GlobalId opener,
                 GlobalId job_task);

  bool prepare_append() override;
  void append(const Heap& heap, ByteView bytes) override;
  bool try_flush() override;
  bool prepare_close() override;
  void close() override;

  /// Calls `visit` on each port that `select` appends, under the lock of that port. `select` runs
  /// under the lock of the registry.
  static void visit_ports(const std::function<void(std::vector<FileOutputPort*>&)>& select,
                          const std::function<void(FileOutputPort&)>& visit);
  /// Flushes or discards what other ports have buffered for `path`, which is about to be truncated.
  static void empty_buffers(const std::string& path);
  static void run_flush_thread();
  /// Needs the lock of the registry.
  static void start_spare_flush_thread();
  void schedule_flush();
  void run_scheduled_flush();
  /// Returns zero, or the errno that leaves bytes in `buffer_`.
  int write_buffer(bool may_wait = false);
  void record_raise();

  int descriptor_;
  const FileId file_id_;
  const GlobalId opener_;
  const GlobalId job_task_;
  Bytes buffer_;
  std::atomic<PayerId> writer_payer_ = kNoPayer;  // Of the writes in `buffer_`.
  bool is_flush_scheduled_ = false;
  bool has_raised_ = false;              // For the present content of `buffer_`.
  std::atomic<int> unraised_error_ = 0;  // The last result of write_buffer(), unless `has_raised_`.
  uint64_t flush_sequence_ =
      0;  // Of the last scheduled flush. Guarded by the lock of the registry.
};

}  // namespace alate
