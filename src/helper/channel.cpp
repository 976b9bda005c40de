#include "helper/channel.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <bit>
#include <system_error>

namespace alate {
namespace {

// See journal/helper-processes.md.
constexpr std::chrono::microseconds kMaxSpinTime{100};  // Enough for the other end to wake.
constexpr std::chrono::microseconds kShortSpinTime{10};
constexpr uint32_t kMaxSleepsUntilSpinLog2 = 10;
constexpr size_t kMinFileSize = size_t{64} << 10;

[[noreturn]] void throw_memory_error() {
  throw std::system_error(errno, std::generic_category(), "cannot share memory with a helper");
}

}  // namespace

HelperChannel::HelperChannel(End end, FileDescriptor memory, FileDescriptor socket)
    : own_turn_(static_cast<uint32_t>(end)),
      memory_(std::move(memory)),
      socket_(std::move(socket)) {
  if (end == End::kNode) {
    grow_file(0);
  } else {
    map_file();
  }
}

HelperChannel::~HelperChannel() { ::munmap(mapping_, mapping_size_); }

void HelperChannel::grow_file(size_t content_size) {
  if (mapping_ != nullptr) map_file();  // The other end may have grown it.
  const size_t size = std::max(kMinFileSize, std::bit_ceil(kHeaderSize + content_size));
  if (size <= mapping_size_) return;
  if (::ftruncate(memory_.get(), static_cast<off_t>(size)) != 0) throw_memory_error();
  map_file();
}

void HelperChannel::map_file() {
  struct stat status = {};
  if (::fstat(memory_.get(), &status) != 0) throw_memory_error();
  // ThreadSanitizer does not intercept mremap.
  void* const mapping =
      ::mmap(nullptr, status.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, memory_.get(), 0);
  if (mapping == MAP_FAILED) throw_memory_error();
  if (mapping_ != nullptr) ::munmap(mapping_, mapping_size_);
  mapping_ = static_cast<char*>(mapping);
  mapping_size_ = status.st_size;
}

void HelperChannel::write_varint(uint64_t number) {
  UncheckedWriter writer(extend(kMaxVarintSize));
  writer.write_varint(number);
  truncate(writer.get_cursor() - get_data());
}

void HelperChannel::send_message(HelperStatus status) {
  Header& header = get_header();
  if (own_turn_ == static_cast<uint32_t>(End::kNode)) {
    header.should_spin = sleeps_until_spin_ == 0;
    if (sleeps_until_spin_ > 0) --sleeps_until_spin_;
  }
  should_spin_ = header.should_spin != 0;
  header.status = status;
  header.size = size_;
  // A failure means that the other end has exited, which await_message reports.
  if ((header.turn.exchange(own_turn_ ^ 1) & kSleepingFlag) != 0)
    ::send(socket_.get(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT);
}

bool HelperChannel::spin_until_turn() {
  const Instant start_time = Clock::now();
  Duration elapsed{};
  while (!has_turn() && elapsed < kMaxSpinTime) elapsed = Clock::now() - start_time;
  slow_spin_count_ = elapsed < kShortSpinTime ? 0 : slow_spin_count_ + 1;
  // The first spin after a sleep includes the other end's wakeup.
  if (slow_spin_count_ > 0 && slow_spin_count_ % 2 == 0)
    sleeps_until_spin_ = 1U << std::min(slow_spin_count_, kMaxSleepsUntilSpinLog2);
  return has_turn();
}

HelperChannel::WaitResult HelperChannel::sleep_until_turn(std::optional<Duration> timeout) {
  if (!is_sleeping_) {
    uint32_t turn = own_turn_ ^ 1;
    if (!get_header().turn.compare_exchange_strong(turn, turn | kSleepingFlag))
      return has_turn() ? WaitResult::kReady : WaitResult::kClosed;
    is_sleeping_ = true;
  }
  if (timeout) {
    const timespec duration{*timeout / std::chrono::seconds(1),
                            (*timeout % std::chrono::seconds(1)) / std::chrono::nanoseconds(1)};
    pollfd entry{.fd = socket_.get(), .events = POLLIN};
    if (::ppoll(&entry, 1, &duration, nullptr) <= 0) return WaitResult::kTimedOut;
  }
  is_sleeping_ = false;
  char byte = 0;
  const bool is_woken = TEMP_FAILURE_RETRY(::read(socket_.get(), &byte, 1)) == 1;
  return is_woken && has_turn() ? WaitResult::kReady : WaitResult::kClosed;
}

HelperChannel::WaitResult HelperChannel::await_message(std::optional<Duration> timeout) {
  if (!std::exchange(should_spin_, false) || !spin_until_turn()) {
    if (const WaitResult result = sleep_until_turn(timeout); result != WaitResult::kReady)
      return result;
  }
  const uint64_t size = get_header().size;
  if (size > mapping_size_ - kHeaderSize) map_file();
  if (size > mapping_size_ - kHeaderSize) throw_decode_error("the message exceeds its file");
  size_ = size;
  return WaitResult::kReady;
}

}  // namespace alate
