#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "helper/channel.h"

namespace alate {

/// A node's handle to a child that runs run_helper. The child is killed when the node exits in any
/// way. All methods but get_channel are thread-safe.
class HelperProcess {
 public:
  static constexpr size_t kDescriptorCount = 3;

  /// Throws std::system_error.
  HelperProcess();
  HelperProcess(const HelperProcess&) = delete;
  HelperProcess& operator=(const HelperProcess&) = delete;
  /// Kills the child and waits for it.
  ~HelperProcess();

  HelperChannel& get_channel() { return *channel_; }
  /// Also kills the processes that it has started.
  void kill() const;
  bool has_exited() const;
  /// Kills the child, and returns a text such as "signal SIGSEGV" for what has ended it.
  std::string describe_exit() const;
  /// Excludes the pages of files on disk.
  size_t measure_memory_bytes() const;
  Duration measure_cpu_time() const;

 private:
  std::unique_ptr<HelperChannel> channel_;
  FileDescriptor lifetime_pipe_;
  pid_t pid_ = 0;
};

}  // namespace alate
