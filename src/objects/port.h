#pragma once

#include <cerrno>
#include <memory>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "base/descriptor_poller.h"
#include "objects/bound_object.h"

namespace alate {

/// A port at its home. Text is UTF-8.
class Port : public BoundObject {
 public:
  std::optional<Value> apply(const OperationContext& context, const Operation& operation) final;
  /// `reservation` is destroyed when the port is closed or collected. Call it before any operation.
  /// That of a listener owns the descriptor.
  void set_reservation(std::shared_ptr<void> reservation) { reservation_ = std::move(reservation); }
  size_t get_memory_size() const final { return BoundObject::get_memory_size() + buffer_size_; }

  /// For the operations on single bytes.
  AdaptiveMutex& get_mutex() { return mutex_; }

  /// For a PrivatePort, which no other thread uses.
  virtual void save_state(ByteWriter& state) const { state.write_byte(is_open_); }
  virtual void load_state(ByteReader& state) { is_open_ = state.read_byte() != 0; }

 protected:
  /// How much an open file counts towards the next node collection, which closes unused ports.
  static constexpr size_t kFileDescriptorCost = size_t{256} << 10;

  Port(uint8_t flags, std::string_view name,
       std::optional<uint64_t> permanent_serial = std::nullopt)
      : BoundObject(ObjectType::kPort, flags, name, permanent_serial) {}

  // The virtual functions of ports are called with `mutex_` held.

  /// Handles every operation but kIsOpen and kClose.
  virtual std::optional<Value> transfer(const OperationContext& context,
                                        const Operation& operation) = 0;
  /// Returns false if `close` must wait; see call_when_ready.
  virtual bool prepare_close() { return true; }
  /// Called at most once.
  virtual void close() {}

  /// Call when the capacity of the port's buffer may have changed.
  void set_buffer_size(size_t size) {
    if (size == buffer_size_) return;
    const size_t previous_size = buffer_size_.exchange(size);
    if (size > previous_size) count_external_allocation(size - previous_size);
  }
  std::shared_ptr<void> get_reservation() const { return reservation_; }
  bool is_open() const { return is_open_; }
  void require_open() const;
  /// Throws a file error for `errno`, such as "cannot write to NAME: No space left on device".
  [[noreturn]] void throw_system_error(std::string_view action) const;
  /// As call_when_descriptor_ready. Needs `mutex_`, so that `descriptor` is not being closed.
  static void call_when_polled(int descriptor, Readiness readiness,
                               std::function<void()>&& callback);

  AdaptiveMutex mutex_;

 private:
  bool is_open_ = true;
  std::atomic<size_t> buffer_size_ = 0;
  std::shared_ptr<void> reservation_;
};

/// The message for the errno `error`, such as "cannot open PATH: No such file or directory".
std::string describe_file_error(std::string_view action, std::string_view path, int error);
[[noreturn]] void throw_file_error(std::string_view action, std::string_view path,
                                   int error = errno);

}  // namespace alate
