#include "base/standard_streams.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <iostream>
#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

#include "base/background_thread.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kFullQueueSize = size_t{256} << 10;
constexpr size_t kMaxQueuedLogSize = size_t{4} << 20;
/// A burst of writes then costs one system call.
constexpr auto kBatchingDelay = 1ms;
/// A log line usually precedes what its writer does next, such as a crash.
constexpr auto kLogWaitTimeout = 50ms;

class OutputQueue {
 public:
  int enqueue_text(int descriptor, std::string_view text) {
    if (descriptor == STDOUT_FILENO && latest_error_ != 0) return write_in_order(descriptor, text);
    std::unique_lock lock(mutex_);
    append_text(descriptor, text);
    wake_thread(std::move(lock));
    return 0;
  }

  bool is_full() const { return unwritten_size_ >= kFullQueueSize; }

  void call_when_written(std::function<void()> callback) {
    std::unique_lock lock(mutex_);
    callbacks_.push_back(std::move(callback));
    wake_thread(std::move(lock));
  }

  void cancel_callbacks() {
    const std::lock_guard callback_lock(callback_mutex_);
    std::unique_lock lock(mutex_);
    const auto cancelled = std::exchange(callbacks_, {});
    lock.unlock();
  }

  void write_log_line(std::string_view line) {
    std::unique_lock lock(mutex_);
    if (queued_log_size_ > kMaxQueuedLogSize) {
      ++dropped_line_count_;
      return;
    }
    append_text(STDERR_FILENO, line);
    queued_log_size_ += line.size();
    const uint64_t line_number = ++queued_line_count_;
    const bool is_stalled = written_line_count_ < overdue_line_number_;
    wake_thread(std::move(lock));
    if (is_stalled) return;
    std::unique_lock wait_lock(mutex_);
    if (!lines_written_.wait_for(wait_lock, kLogWaitTimeout,
                                 [&] { return written_line_count_ >= line_number; }))
      overdue_line_number_ = line_number;
  }

  /// Writes the queued text and then `text` on this thread. Returns zero or the errno for `text`.
  int write_in_order(int descriptor, std::string_view text) {
    const std::lock_guard write_lock(write_mutex_);
    std::unique_lock lock(mutex_);
    if (const size_t count = std::exchange(dropped_line_count_, 0); count != 0) {
      append_text(STDERR_FILENO,
                  fmt::format("alate: dropped {} log lines while stderr was blocked\n", count));
    }
    queued_log_size_ = 0;
    const std::vector<Chunk> chunks = std::exchange(chunks_, {});
    const uint64_t line_count = queued_line_count_;
    lock.unlock();
    for (const Chunk& chunk : chunks) {
      write_text(chunk.descriptor, chunk.text);
      unwritten_size_ -= chunk.text.size();
    }
    lock.lock();
    written_line_count_ = line_count;
    lock.unlock();
    lines_written_.notify_all();
    return write_text(descriptor, text);
  }

  int get_latest_error() const { return latest_error_; }
  int get_first_error() const { return first_error_; }

 private:
  struct Chunk {
    int descriptor;
    std::string text;
  };

  void append_text(int descriptor, std::string_view text) {
    if (chunks_.empty() || chunks_.back().descriptor != descriptor) chunks_.push_back({descriptor});
    chunks_.back().text += text;
    unwritten_size_ += text.size();
  }

  int write_text(int descriptor, std::string_view text) {
    if (text.empty()) return 0;
    const int error = write_to_descriptor(descriptor, text, /*may_wait=*/true);
    if (descriptor != STDOUT_FILENO) return error;
    latest_error_ = error;
    if (first_error_ == 0) first_error_ = error;
    return error;
  }

  bool is_urgent() const { return !callbacks_.empty() || written_line_count_ < queued_line_count_; }

  void wake_thread(std::unique_lock<std::mutex> lock) {
    if (has_thread_ || try_start_thread()) {
      if (std::exchange(is_thread_idle_, false) || is_urgent()) work_added_.notify_one();
      return;
    }
    write_and_notify(lock);
  }

  bool try_start_thread() {
    try {
      start_background_thread("alate-output", [this] { run_thread(); });
      has_thread_ = true;
    } catch (const std::system_error&) {
      has_thread_ = false;  // The caller writes instead.
    }
    return has_thread_;
  }

  /// Releases `lock`.
  void write_and_notify(std::unique_lock<std::mutex>& lock) {
    size_t due_count = callbacks_.size();
    lock.unlock();
    write_in_order(STDERR_FILENO, {});
    const std::lock_guard callback_lock(callback_mutex_);
    for (; due_count > 0; --due_count) {
      lock.lock();
      if (callbacks_.empty()) return lock.unlock();
      const std::function<void()> callback = std::move(callbacks_.front());
      callbacks_.pop_front();
      lock.unlock();
      callback();
    }
  }

  void run_thread() {
    for (;;) {
      std::unique_lock lock(mutex_);
      while (chunks_.empty() && callbacks_.empty()) {
        is_thread_idle_ = true;
        work_added_.wait(lock);
      }
      work_added_.wait_for(lock, kBatchingDelay, [this] { return is_urgent(); });
      write_and_notify(lock);
    }
  }

  std::mutex write_mutex_;               // Held during the system calls. Precedes `mutex_`.
  std::recursive_mutex callback_mutex_;  // Held during the callbacks. Precedes `mutex_`.
  std::mutex mutex_;
  std::condition_variable work_added_;
  std::condition_variable lines_written_;
  std::vector<Chunk> chunks_;
  std::deque<std::function<void()>> callbacks_;
  uint64_t queued_line_count_ = 0;
  uint64_t written_line_count_ = 0;
  uint64_t overdue_line_number_ = 0;
  size_t queued_log_size_ = 0;  // The bytes of the log lines in `chunks_`.
  size_t dropped_line_count_ = 0;
  bool has_thread_ = false;
  bool is_thread_idle_ = false;
  std::atomic<size_t> unwritten_size_ = 0;
  // The results of the latest write to stdout, and of the first that has failed.
  std::atomic<int> latest_error_ = 0;
  std::atomic<int> first_error_ = 0;
};

std::atomic<bool> has_lost_output = false;
std::atomic<bool> are_errors_ignored = false;

/// Never destroyed, because other threads may write while the process exits.
OutputQueue& get_queue() {
  static auto* const queue = [] {
    std::atexit(flush_standard_streams);
    return new OutputQueue;
  }();
  return *queue;
}

/// Reports no failure to its stream, which would then discard all later output.
class DescriptorBuffer final : public std::streambuf {
 public:
  explicit DescriptorBuffer(int descriptor) : descriptor_(descriptor) {}

 private:
  std::streamsize xsputn(const char* text, std::streamsize size) override {
    get_queue().write_in_order(descriptor_, {text, static_cast<size_t>(size)});
    return size;
  }
  int_type overflow(int_type character) override {
    const char byte = traits_type::to_char_type(character);
    if (character != traits_type::eof()) xsputn(&byte, 1);
    return traits_type::not_eof(character);
  }
  int sync() override {
    flush_standard_streams();
    return 0;
  }

  const int descriptor_;
};

}  // namespace

int write_to_descriptor(int descriptor, std::string_view& bytes, bool may_wait) {
  while (!bytes.empty()) {
    if (const ssize_t size = ::write(descriptor, bytes.data(), bytes.size()); size >= 0) {
      bytes.remove_prefix(size);
    } else if (errno == EAGAIN && may_wait) {
      pollfd request = {.fd = descriptor, .events = POLLOUT};
      ::poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

int enqueue_output(int descriptor, std::string_view text) {
  return get_queue().enqueue_text(descriptor, text);
}

bool is_output_queue_full() { return get_queue().is_full(); }

void call_when_output_written(std::function<void()> callback) {
  get_queue().call_when_written(std::move(callback));
}

void cancel_output_callbacks() { get_queue().cancel_callbacks(); }

void write_log_line(std::string_view line) { get_queue().write_log_line(line); }

void flush_standard_streams() { get_queue().write_in_order(STDERR_FILENO, {}); }

int get_output_failure() { return get_queue().get_latest_error(); }

void report_lost_output(std::string_view message) {
  has_lost_output = true;
  get_queue().write_in_order(STDERR_FILENO, fmt::format("alate: {}\n", message));
}

void ignore_output_errors() { are_errors_ignored = true; }

int finish_output(int exit_status) {
  flush_standard_streams();
  if (exit_status != 0 || are_errors_ignored) return exit_status;
  if (const int error = std::fflush(stdout) != 0 ? errno : get_queue().get_first_error();
      error != 0)
    report_lost_output("cannot write to stdout: " + std::generic_category().message(error));
  return has_lost_output ? 1 : 0;
}

void redirect_iostreams() {
  static auto* const output_buffer = new DescriptorBuffer(STDOUT_FILENO);
  static auto* const error_buffer = new DescriptorBuffer(STDERR_FILENO);
  std::cout.rdbuf(output_buffer);
  std::cerr.rdbuf(error_buffer);
}

}  // namespace alate
