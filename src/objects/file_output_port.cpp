#include "objects/file_output_port.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <map>
#include <set>

#include "base/background_thread.h"
#include "base/log.h"
#include "base/standard_streams.h"
#include "base/time.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr size_t kBufferSize = 4096;
constexpr std::chrono::milliseconds kFlushDelay{5};
/// After a flush has taken this long, another thread starts the next one.
constexpr std::chrono::milliseconds kTakeoverDelay{20};
constexpr std::chrono::seconds kForeignFlushTimeout{1};
constexpr size_t kMaxFlushThreadCount = 64;

struct ScheduledFlush {
  FileOutputPort* port;
  Instant schedule_time;
};

struct FileLoss {
  PayerId payer;
  GlobalId opener;
  GlobalId job_task;
  std::string message;
};

/// The open ports, held weakly, and what collected ones have left behind.
struct FileRegistry {
  static constexpr size_t kMaxLossCount = 64;

  void record_loss(PayerId payer, GlobalId opener, GlobalId job_task, std::string_view path,
                   int error) {
    const std::string message = describe_file_error("write to", path, error);
    log_warning("file_output_lost", {{"reason", message}});
    const std::lock_guard lock(mutex);
    losses.push_back({payer, opener, job_task, message});
    if (losses.size() > kMaxLossCount) losses.pop_front();
  }

  /// The first entry of `scheduled_flushes` that no thread has started.
  auto find_next_flush() { return scheduled_flushes.upper_bound(last_started_sequence); }

  void remove_flush(uint64_t sequence) {
    scheduled_flushes.erase(sequence);
    has_scheduled_flushes = !scheduled_flushes.empty();
    flush_ended.notify_all();
  }

  std::mutex mutex;
  std::set<std::pair<FileOutputPort::FileId, FileOutputPort*>> ports;
  std::map<uint64_t, ScheduledFlush> scheduled_flushes;  ///< By sequence, until they have ended.
  std::atomic<bool> has_scheduled_flushes = false;
  uint64_t last_sequence = 0;
  uint64_t last_started_sequence = 0;
  uint64_t last_urgent_sequence = 0;
  Instant takeover_time;  ///< No flush starts earlier.
  std::condition_variable flush_due;
  size_t flush_thread_count = 0;
  size_t idle_thread_count = 0;
  std::multiset<FileOutputPort*> flushing_ports;  ///< Their destructors wait.
  std::deque<FileLoss> losses;
  std::multiset<GlobalId> closing_job_tasks;  ///< One, possibly empty, for each closing file.
  std::condition_variable flush_ended;
};

FileRegistry& get_registry() {
  static auto* const registry = new FileRegistry;
  return *registry;
}

bool has_payer(std::optional<PayerId> payer, const FileOutputPort& port) {
  return !payer || port.get_payer() == *payer;
}

FileOutputPort::FileId get_file_id(const struct stat& status) {
  return S_ISREG(status.st_mode) ? FileOutputPort::FileId(status.st_dev, status.st_ino)
                                 : FileOutputPort::FileId();
}

FileOutputPort::FileId read_file_id(int descriptor) {
  struct stat status = {};
  ::fstat(descriptor, &status);
  return get_file_id(status);
}

/// Returns zero or an errno.
int write_and_close(int descriptor, std::string_view bytes) {
  const int error = write_to_descriptor(descriptor, bytes, /*may_wait=*/true);
  end_descriptor_waits(descriptor, Readiness::kWritable);
  return ::close(descriptor) != 0 && error == 0 ? errno : error;
}

}  // namespace

FileOutputPort* FileOutputPort::try_open(const std::string& path, bool is_binary, GlobalId opener,
                                         GlobalId job_task) {
  empty_buffers(path);
  const int descriptor =
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NONBLOCK, 0666);
  if (descriptor < 0) {
    const int error = errno;
    if (std::error_code ignored; error == ENXIO && std::filesystem::is_fifo(path, ignored))
      return nullptr;
    throw_file_error("create", path, error);
  }
  count_external_allocation(kFileDescriptorCost);
  return new FileOutputPort(descriptor, path, is_binary ? kBinary : 0, opener, job_task);
}

FileOutputPort::FileOutputPort(int descriptor, std::string_view path, uint8_t flags,
                               GlobalId opener, GlobalId job_task)
    : OutputPort(kOutput | flags, path),
      descriptor_(descriptor),
      file_id_(read_file_id(descriptor)),
      opener_(opener),
      job_task_(job_task) {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().ports.emplace(file_id_, this);
}

FileOutputPort::~FileOutputPort() {
  FileRegistry& registry = get_registry();
  std::unique_lock lock(registry.mutex);
  registry.flush_ended.wait(lock, [&] { return !registry.flushing_ports.contains(this); });
  registry.ports.erase({file_id_, this});
  registry.remove_flush(flush_sequence_);
  if (descriptor_ < 0) return;
  const auto closing_entry = registry.closing_job_tasks.insert(job_task_);
  lock.unlock();
  const bool is_blocked = write_buffer() == EAGAIN;
  auto finish = [&registry, descriptor = descriptor_, bytes = std::move(buffer_),
                 path = std::string(get_name()), payer = get_payer(), closing_entry,
                 reservation = get_reservation(), opener = has_raised_ ? GlobalId() : opener_,
                 job_task = has_raised_ ? GlobalId() : job_task_] {
    if (const int error = write_and_close(descriptor, bytes); error != 0)
      registry.record_loss(payer, opener, job_task, path, error);
    const std::lock_guard count_lock(registry.mutex);
    registry.closing_job_tasks.erase(closing_entry);
    registry.flush_ended.notify_all();
  };
  is_blocked ? start_background_thread("alate-close", std::move(finish)) : finish();
}

void FileOutputPort::visit_ports(const std::function<void(std::vector<FileOutputPort*>&)>& select,
                                 const std::function<void(FileOutputPort&)>& visit) {
  FileRegistry& registry = get_registry();
  std::unique_lock lock(registry.mutex);
  std::vector<FileOutputPort*> ports;
  select(ports);
  registry.flushing_ports.insert(ports.begin(), ports.end());
  for (FileOutputPort* port : ports) {
    lock.unlock();
    if (const std::lock_guard port_lock(port->mutex_); port->is_open()) visit(*port);
    lock.lock();
    registry.flushing_ports.erase(registry.flushing_ports.find(port));
    registry.flush_ended.notify_all();
  }
}

void FileOutputPort::empty_buffers(const std::string& path) {
  struct stat status = {};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return;
  const auto select = [file_id = get_file_id(status)](std::vector<FileOutputPort*>& ports) {
    const auto& entries = get_registry().ports;
    for (auto entry = entries.lower_bound({file_id, nullptr});
         entry != entries.end() && entry->first == file_id; ++entry)
      ports.push_back(entry->second);
  };
  visit_ports(select, [](FileOutputPort& port) {
    if (port.write_buffer() != 0) port.buffer_.clear();
    port.unraised_error_ = 0;
  });
}

void FileOutputPort::schedule_flush() {
  FileRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  is_flush_scheduled_ = true;
  flush_sequence_ = ++registry.last_sequence;
  registry.scheduled_flushes[flush_sequence_] = {this, Clock::now()};
  registry.has_scheduled_flushes = true;
  start_spare_flush_thread();
  if (registry.find_next_flush()->first == flush_sequence_) registry.flush_due.notify_all();
}

void FileOutputPort::start_spare_flush_thread() {
  FileRegistry& registry = get_registry();
  if (registry.idle_thread_count > 0 || registry.flush_thread_count == kMaxFlushThreadCount) return;
  try {
    start_background_thread("alate-flush", run_flush_thread);
    ++registry.flush_thread_count;
    ++registry.idle_thread_count;
  } catch (const std::system_error&) {
    return;  // The next write or flush tries again.
  }
}

void FileOutputPort::run_flush_thread() {
  constexpr size_t kMaxIdleThreadCount = 2;
  FileRegistry& registry = get_registry();
  std::unique_lock lock(registry.mutex);
  while (registry.idle_thread_count <= kMaxIdleThreadCount) {
    const auto next = registry.find_next_flush();
    if (next == registry.scheduled_flushes.end()) {
      registry.flush_due.wait(lock);
      continue;
    }
    const auto [sequence, flush] = *next;
    const Instant due_time =
        std::max<Instant>(registry.takeover_time, sequence <= registry.last_urgent_sequence
                                                      ? flush.schedule_time
                                                      : flush.schedule_time + kFlushDelay);
    if (Clock::now() < due_time) {
      registry.flush_due.wait_until(lock, due_time);
      continue;
    }
    registry.last_started_sequence = sequence;
    registry.takeover_time = Clock::now() + kTakeoverDelay;
    --registry.idle_thread_count;
    start_spare_flush_thread();
    registry.flushing_ports.insert(flush.port);
    lock.unlock();
    flush.port->run_scheduled_flush();
    lock.lock();
    registry.flushing_ports.erase(registry.flushing_ports.find(flush.port));
    registry.remove_flush(sequence);
    registry.takeover_time = {};
    ++registry.idle_thread_count;
  }
  --registry.idle_thread_count;
  --registry.flush_thread_count;
  registry.flush_due.notify_all();
}

void FileOutputPort::run_scheduled_flush() {
  const std::lock_guard lock(mutex_);
  is_flush_scheduled_ = false;
  // After any other error the next flush by the program tries again, and raises.
  if (is_open() && write_buffer() == EAGAIN) schedule_flush();
}

void FileOutputPort::flush_buffer() {
  if (const std::lock_guard lock(mutex_); is_open()) write_buffer();
}

bool FileOutputPort::has_recent_writes() { return get_registry().has_scheduled_flushes; }

void FileOutputPort::flush_recent_writes(GlobalId caller) {
  FileRegistry& registry = get_registry();
  std::vector<std::pair<uint64_t, Instant>> foreign_flushes;  // With their deadlines.
  const auto select = [&](std::vector<FileOutputPort*>& own_ports) {
    for (const auto& [sequence, flush] : registry.scheduled_flushes) {
      if (flush.port->file_id_ == FileId() ||
          (flush.port->writer_payer_ != current_payer && !has_payer(current_payer, *flush.port)))
        continue;
      if (flush.port->opener_ == caller) {
        own_ports.push_back(flush.port);
      } else {
        foreign_flushes.emplace_back(sequence, flush.schedule_time + kForeignFlushTimeout);
      }
    }
  };
  visit_ports(select, [](FileOutputPort& port) { port.write_buffer(); });
  if (foreign_flushes.empty()) return;
  std::unique_lock lock(registry.mutex);
  if (const uint64_t last = foreign_flushes.back().first; last > registry.last_urgent_sequence) {
    registry.last_urgent_sequence = last;
    registry.flush_due.notify_all();
  }
  for (const auto& flush : foreign_flushes) {
    if (Clock::now() >= flush.second) continue;
    registry.flush_ended.wait_until(
        lock, flush.second, [&] { return !registry.scheduled_flushes.contains(flush.first); });
  }
}

bool FileOutputPort::has_files(std::optional<PayerId> payer) {
  FileRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  return !registry.losses.empty() || std::ranges::any_of(registry.ports, [&](const auto& entry) {
    return has_payer(payer, *entry.second);
  });
}

std::vector<std::string> FileOutputPort::flush_all_files(bool may_wait,
                                                         std::optional<PayerId> payer) {
  FileRegistry& registry = get_registry();
  const auto select = [&](std::vector<FileOutputPort*>& ports) {
    for (const auto& [file_id, port] : registry.ports) {
      if (has_payer(payer, *port)) ports.push_back(port);
    }
  };
  std::vector<std::string> messages;
  visit_ports(select, [&](FileOutputPort& port) {
    if (const int error = port.write_buffer(may_wait); error != 0)
      messages.push_back(describe_file_error("write to", port.get_name(), error));
  });
  std::unique_lock lock(registry.mutex);
  if (may_wait) registry.flush_ended.wait(lock, [&] { return registry.closing_job_tasks.empty(); });
  std::erase_if(registry.losses, [&](const auto& loss) {
    if (payer.value_or(loss.payer) != loss.payer) return false;
    messages.push_back(loss.message);
    return true;
  });
  return messages;
}

void FileOutputPort::flush_opened_files(GlobalId opener) {
  FileRegistry& registry = get_registry();
  const auto select = [&](std::vector<FileOutputPort*>& ports) {
    for (const auto& [file_id, port] : registry.ports) {
      if (port->opener_ == opener) ports.push_back(port);
    }
  };
  std::string message;
  visit_ports(select, [&](FileOutputPort& port) {
    const int error = port.write_buffer();
    if (error == 0 || error == EAGAIN || port.has_raised_) return;
    message = describe_file_error("write to", port.get_name(), error);
    port.record_raise();
  });
  const std::lock_guard lock(registry.mutex);
  for (FileLoss& loss : registry.losses) {
    if (loss.opener != opener) continue;
    message = loss.message;
    loss.job_task = {};
  }
  if (!message.empty()) throw SchemeError(ErrorKind::kFile, message);
}

std::optional<std::string> FileOutputPort::find_job_failure(GlobalId job_task, Instant end_time) {
  FileRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  const auto loss = std::ranges::find(registry.losses, job_task, &FileLoss::job_task);
  if (loss != registry.losses.end()) return loss->message;
  bool is_pending = registry.closing_job_tasks.contains(job_task);
  for (const auto& [file_id, port] : registry.ports) {
    const int error = port->unraised_error_;
    if (port->job_task_ != job_task || error == EAGAIN) continue;
    const auto flush = registry.scheduled_flushes.find(port->flush_sequence_);
    if (flush != registry.scheduled_flushes.end() && flush->second.schedule_time <= end_time) {
      is_pending = true;
    } else if (error != 0) {
      return describe_file_error("write to", port->get_name(), error);
    }
  }
  return is_pending ? std::nullopt : std::optional<std::string>("");
}

void FileOutputPort::record_raise() {
  has_raised_ = true;
  unraised_error_ = 0;
}

int FileOutputPort::write_buffer(bool may_wait) {
  ByteView unwritten = buffer_;
  const int error = write_to_descriptor(descriptor_, unwritten, may_wait);
  unraised_error_ = has_raised_ ? 0 : error;
  buffer_.erase(0, buffer_.size() - unwritten.size());
  if (buffer_.empty() && buffer_.capacity() > 2 * kBufferSize) {
    buffer_.shrink_to_fit();
    set_buffer_size(0);
  }
  return error;
}

bool FileOutputPort::append_single_byte(char byte) {
  if (!is_open() || !is_flush_scheduled_ || buffer_.size() >= kBufferSize ||
      writer_payer_ != current_payer)
    return false;
  buffer_.push_back(byte);
  has_raised_ = false;
  return true;
}

bool FileOutputPort::prepare_append() { return buffer_.size() < kBufferSize || try_flush(); }

void FileOutputPort::append(const Heap&, ByteView bytes) {
  if (writer_payer_ != current_payer) {
    write_buffer();
    writer_payer_ = current_payer;
  }
  if (bytes.size() >= kBufferSize && try_flush()) {
    const int error = write_to_descriptor(descriptor_, bytes, /*may_wait=*/false);
    if (error != 0 && error != EAGAIN) throw_file_error("write to", get_name(), error);
  }
  if (!is_flush_scheduled_) schedule_flush();
  buffer_ += bytes;
  has_raised_ = false;
  if (buffer_.size() > 2 * kBufferSize) set_buffer_size(buffer_.capacity());
}

bool FileOutputPort::try_flush() {
  const int error = write_buffer();
  has_raised_ = false;
  if (error == 0 || error == EAGAIN) return error == 0;
  record_raise();
  throw_file_error("write to", get_name(), error);
}

bool FileOutputPort::prepare_close() { return write_buffer() != EAGAIN; }

void FileOutputPort::close() {
  record_raise();
  int error = write_buffer();
  const int close_error = write_and_close(std::exchange(descriptor_, -1), {});
  if (error == 0) error = close_error;
  if (const std::lock_guard lock(get_registry().mutex); is_flush_scheduled_)
    get_registry().remove_flush(flush_sequence_);
  Bytes().swap(buffer_);
  set_buffer_size(0);
  if (error != 0) throw_file_error("write to", get_name(), error);
}

void FileOutputPort::call_when_ready(std::function<void()>&& callback) {
  const std::lock_guard lock(mutex_);
  call_when_polled(descriptor_, Readiness::kWritable, std::move(callback));
}

}  // namespace alate
