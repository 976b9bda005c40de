#include "objects/standard_ports.h"

#include <unistd.h>

#include <thread>

#include "objects/console_port.h"
#include "objects/input_port.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr std::string_view kNames[] = {"stdin", "stdout", "stderr"};

/// Flushes stdout shortly, so that a burst of writes costs one system call.
void schedule_flush() {
  static std::atomic<int> is_pending = 0;
  static std::once_flag thread_flag;
  if (is_pending.exchange(1) != 0) return;
  is_pending.notify_one();
  std::call_once(thread_flag, [] {
    std::thread([] {
      for (;;) {
        is_pending.wait(0);
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
        is_pending = 0;
        std::fflush(stdout);
      }
    }).detach();
  });
}

void write_standard_output(std::string_view text) {
  const bool succeeded = text.empty()
                             ? std::fflush(stdout) == 0
                             : std::fwrite(text.data(), 1, text.size(), stdout) == text.size();
  if (!succeeded || std::ferror(stdout) != 0) {
    if (succeeded) errno = EPIPE;  // The delayed flush failed.
    throw_file_error("write to", "stdout");
  }
  if (!text.empty()) schedule_flush();
}

void write_standard_error(std::string_view text) {
  std::fflush(stdout);
  if (!text.empty()) std::fwrite(text.data(), 1, text.size(), stderr);
}

BoundObject* make_permanent(BoundObject* port) {
  port->pin();
  return port;
}

}  // namespace

BoundObject& get_standard_port(StandardStream stream, NodeId node) {
  const auto index = static_cast<size_t>(stream);
  if (node != get_local_node_id()) {
    const uint8_t flags = stream == StandardStream::kInput
                              ? BoundObject::kInput
                              : BoundObject::kOutput | BoundObject::kConsole;
    return BoundObject::from_reference(get_bound_store().intern_reference(
        {node, kFirstPermanentSerial + index},
        make_descriptor(ObjectType::kPort, flags, kNames[index])));
  }
  static BoundObject* const ports[] = {
      make_permanent(new InputPort(STDIN_FILENO, kNames[0], false, kFirstPermanentSerial)),
      make_permanent(new ConsolePort(write_standard_output, kNames[1], kFirstPermanentSerial + 1)),
      make_permanent(new ConsolePort(write_standard_error, kNames[2], kFirstPermanentSerial + 2)),
  };
  return *ports[index];
}

}  // namespace alate
