#include "objects/file_output_port.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <set>
#include <thread>

#include "base/log.h"
#include "base/standard_streams.h"

namespace alate {
namespace {

constexpr size_t kBufferSize = 4096;
constexpr std::chrono::milliseconds kFlushDelay{5};

/// The open ports, held weakly, and what collected ones have left behind.
struct FileRegistry {
  static constexpr size_t kMaxLossCount = 64;

  void record_loss(PayerId payer, std::string_view path, int error) {
    const std::string message = describe_file_error("write to", path, error);
    log_warning("file_output_lost", {{"reason", message}});
    const std::lock_guard lock(mutex);
    losses.emplace_back(payer, message);
    if (losses.size() > kMaxLossCount) losses.pop_front();
  }

  std::mutex mutex;
  std::set<std::pair<FileOutputPort::FileId, FileOutputPort*>> ports;
  std::set<FileOutputPort*> unflushed_ports;
  std::condition_variable port_written;
  bool has_flush_thread = false;
  std::multiset<FileOutputPort*> flushing_ports;  ///< Their destructors wait.
  std::deque<std::pair<PayerId, std::string>> losses;
  size_t closing_file_count = 0;
  std::condition_variable flush_ended;
};

/// Whether the flush thread has work. Changed under the lock of the registry.
std::atomic<bool> has_recent_writes = false;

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
  return ::close(descriptor) != 0 && error == 0 ? errno : error;
}

}  // namespace

FileOutputPort* FileOutputPort::try_open(const std::string& path, bool is_binary) {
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
  return new FileOutputPort(descriptor, path, is_binary);
}

FileOutputPort::FileOutputPort(int descriptor, std::string_view path, bool is_binary)
    : OutputPort(kOutput | (is_binary ? kBinary : 0), path),
      descriptor_(descriptor),
      file_id_(read_file_id(descriptor)) {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().ports.emplace(file_id_, this);
}

FileOutputPort::~FileOutputPort() {
  FileRegistry& registry = get_registry();
  std::unique_lock lock(registry.mutex);
  registry.flush_ended.wait(lock, [&] { return !registry.flushing_ports.contains(this); });
  registry.ports.erase({file_id_, this});
  registry.unflushed_ports.erase(this);
  if (descriptor_ < 0) return;
  ++registry.closing_file_count;
  lock.unlock();
  const bool is_blocked = write_buffer() == EAGAIN;
  auto finish = [&registry, descriptor = descriptor_, bytes = std::move(buffer_),
                 path = std::string(get_name()), payer = get_payer()] {
    if (const int error = write_and_close(descriptor, bytes); error != 0)
      registry.record_loss(payer, path, error);
    const std::lock_guard count_lock(registry.mutex);
    --registry.closing_file_count;
    registry.flush_ended.notify_all();
  };
  is_blocked ? std::thread(std::move(finish)).detach() : finish();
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
  });
}

void FileOutputPort::schedule_flush() {
  FileRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  if (!registry.has_flush_thread) std::thread(run_flush_thread).detach();
  registry.has_flush_thread = is_flush_scheduled_ = true;
  registry.unflushed_ports.insert(this);
  has_recent_writes = true;
  registry.port_written.notify_one();
}

void FileOutputPort::run_flush_thread() {
  FileRegistry& registry = get_registry();
  const auto select = [&](std::vector<FileOutputPort*>& ports) {
    std::ranges::copy(std::exchange(registry.unflushed_ports, {}), std::back_inserter(ports));
  };
  for (;;) {
    {
      std::unique_lock lock(registry.mutex);
      has_recent_writes = !registry.unflushed_ports.empty();
      registry.port_written.wait(lock, [&] { return !registry.unflushed_ports.empty(); });
    }
    std::this_thread::sleep_for(kFlushDelay);
    // After any other error the next flush by the program tries again, and raises.
    visit_ports(select, [](FileOutputPort& port) {
      port.is_flush_scheduled_ = false;
      if (port.write_buffer() == EAGAIN) port.schedule_flush();
    });
  }
}

void FileOutputPort::flush_recent_writes() {
  if (!has_recent_writes) return;
  const auto select = [](std::vector<FileOutputPort*>& ports) {
    const auto is_selected = [](const FileOutputPort* port) {
      return port->file_id_ != FileId() && has_payer(current_payer, *port);
    };
    std::ranges::copy_if(get_registry().unflushed_ports, std::back_inserter(ports), is_selected);
    std::ranges::copy_if(get_registry().flushing_ports, std::back_inserter(ports), is_selected);
    ports.erase(std::unique(ports.begin(), ports.end()), ports.end());
  };
  visit_ports(select, [](FileOutputPort& port) { port.write_buffer(); });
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
  if (may_wait) registry.flush_ended.wait(lock, [&] { return registry.closing_file_count == 0; });
  std::erase_if(registry.losses, [&](const auto& loss) {
    if (payer.value_or(loss.first) != loss.first) return false;
    messages.push_back(loss.second);
    return true;
  });
  return messages;
}

int FileOutputPort::write_buffer(bool may_wait) {
  ByteView unwritten = buffer_;
  const int error = write_to_descriptor(descriptor_, unwritten, may_wait);
  buffer_.erase(0, buffer_.size() - unwritten.size());
  if (buffer_.empty() && buffer_.capacity() > 2 * kBufferSize) {
    buffer_.shrink_to_fit();
    set_buffer_size(0);
  }
  return error;
}

bool FileOutputPort::append_single_byte(char byte) {
  if (!is_open() || !is_flush_scheduled_ || buffer_.size() >= kBufferSize) return false;
  buffer_.push_back(byte);
  return true;
}

bool FileOutputPort::prepare_append() { return buffer_.size() < kBufferSize || try_flush(); }

void FileOutputPort::append(const Heap&, ByteView bytes) {
  if (bytes.size() >= kBufferSize && try_flush()) {
    const int error = write_to_descriptor(descriptor_, bytes, /*may_wait=*/false);
    if (error != 0 && error != EAGAIN) throw_file_error("write to", get_name(), error);
  }
  if (!is_flush_scheduled_) schedule_flush();
  buffer_ += bytes;
  if (buffer_.size() > 2 * kBufferSize) set_buffer_size(buffer_.capacity());
}

bool FileOutputPort::try_flush() {
  const int error = write_buffer();
  if (error != 0 && error != EAGAIN) throw_file_error("write to", get_name(), error);
  return error == 0;
}

bool FileOutputPort::prepare_close() { return write_buffer() != EAGAIN; }

void FileOutputPort::close() {
  int error = write_buffer();
  if (::close(std::exchange(descriptor_, -1)) != 0 && error == 0) error = errno;
  Bytes().swap(buffer_);
  set_buffer_size(0);
  if (error != 0) throw_file_error("write to", get_name(), error);
}

void FileOutputPort::call_when_ready(std::function<void()>&& callback) {
  const std::lock_guard lock(mutex_);
  call_when_polled(descriptor_, POLLOUT, std::move(callback));
}

}  // namespace alate
