#include "net/ring_stream.h"

#include <sys/eventfd.h>
#include <sys/mman.h>

#include <atomic>

#include "base/prefetch.h"
#include "net/socket.h"

namespace alate {
namespace {

constexpr size_t kRingCapacity = size_t{256} << 10;

/// Clears `flag` and returns its value, without taking the cache line when it is clear.
bool take_flag(std::atomic<bool>& flag) { return flag && flag.exchange(false); }

}  // namespace

// Each side stores its flag and then loads the other's position, while the other stores its
// position and then loads the flag. All four are sequentially consistent, so no wake-up is lost.
struct RingStream::Ring {
  alignas(kCacheLineSize) std::atomic<uint64_t> write_position;
  alignas(kCacheLineSize) std::atomic<uint64_t> read_position;
  alignas(kCacheLineSize) std::atomic<Urgency> awaited_urgency;  // Zero if the reader is awake.
  std::atomic<bool> is_writer_waiting;
  alignas(kCacheLineSize) char bytes[kRingCapacity];
};

RingStream::Resources RingStream::create_resources() {
  Resources resources = {FileDescriptor(::memfd_create("alate-rings", MFD_CLOEXEC)),
                         FileDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
                         FileDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))};
  if (!std::ranges::all_of(resources, &FileDescriptor::is_open) ||
      ::ftruncate(resources[0].get(), 2 * sizeof(Ring)) != 0) {
    throw_network_error("cannot create shared-memory rings");
  }
  return resources;
}

RingStream::RingStream(FileDescriptor socket, Resources resources, Side side)
    : Stream(std::move(socket)),
      own_event_(std::move(resources[1 + side])),
      peer_event_(std::move(resources[2 - side])) {
  const int memory = resources[0].get();
  if (::lseek(memory, 0, SEEK_END) != 2 * sizeof(Ring)) {
    throw NetworkError("the peer's shared-memory rings have a different size");
  }
  void* mapping = ::mmap(nullptr, 2 * sizeof(Ring), PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  if (mapping == MAP_FAILED) throw_network_error("cannot map shared-memory rings");
  rings_ = static_cast<Ring*>(mapping);
  input_ = &rings_[side];
  output_ = &rings_[1 - side];
}

RingStream::~RingStream() { ::munmap(rings_, 2 * sizeof(Ring)); }

bool RingStream::read_ring(ByteQueue& input) {
  const uint64_t position = input_->read_position.load(std::memory_order_relaxed);
  const uint64_t size = input_->write_position - position;
  if (size == 0) return false;
  if (size > kRingCapacity) throw NetworkError("a shared-memory ring is corrupt");
  const size_t offset = position % kRingCapacity;
  const size_t first_size = std::min(size, kRingCapacity - offset);
  input.append(ByteView(input_->bytes + offset, first_size));
  input.append(ByteView(input_->bytes, size - first_size));
  input_->read_position = position + size;
  if (take_flag(input_->is_writer_waiting)) ::eventfd_write(peer_event_.get(), 1);
  return true;
}

bool RingStream::request_notification(Urgency urgency) {
  if (input_->awaited_urgency != urgency) input_->awaited_urgency = urgency;
  return input_->write_position == input_->read_position;
}

uint64_t RingStream::get_written_size() const { return output_->write_position; }

uint64_t RingStream::get_delivered_size() const { return output_->read_position; }

void RingStream::read_some(ByteQueue& input) {
  // The socket stays readable, so the peer's exit is reported after its last bytes.
  if (!read_ring(input)) receive_bytes();
}

size_t RingStream::write_ring(ByteView bytes) {
  const uint64_t position = output_->write_position.load(std::memory_order_relaxed);
  const uint64_t used_size = std::min(position - output_->read_position, kRingCapacity);
  bytes = bytes.substr(0, kRingCapacity - used_size);
  if (bytes.empty()) return 0;
  const size_t offset = position % kRingCapacity;
  const size_t first_size = bytes.copy(output_->bytes + offset, kRingCapacity - offset);
  bytes.copy(output_->bytes, kRingCapacity, first_size);
  output_->write_position = position + bytes.size();
  has_new_output_ = true;
  return bytes.size();
}

size_t RingStream::write_some(ByteView bytes) {
  const size_t size = write_ring(bytes);
  if (size == bytes.size()) return size;
  output_->is_writer_waiting = true;
  return size + write_ring(bytes.substr(size));
}

void RingStream::notify_reader(Urgency urgency) {
  if (!std::exchange(has_new_output_, false)) return;
  const Urgency awaited_urgency = output_->awaited_urgency;
  if (awaited_urgency == Urgency{} || urgency < awaited_urgency) return;
  output_->awaited_urgency = Urgency{};
  ::eventfd_write(peer_event_.get(), 1);
}

}  // namespace alate
