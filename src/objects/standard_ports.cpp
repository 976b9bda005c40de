#include "objects/standard_ports.h"

#include <unistd.h>

#include "base/standard_streams.h"
#include "objects/console_port.h"
#include "objects/input_port.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr std::string_view kNames[] = {"stdin", "stdout", "stderr"};

class StandardOutputPort final : public ConsolePort {
 public:
  StandardOutputPort(int descriptor, size_t index)
      : ConsolePort(
            [descriptor](std::string_view text) {
              if (const int error = enqueue_output(descriptor, text); error != 0)
                throw_file_error("write to", "stdout", error);
            },
            kNames[index], kFirstPermanentSerial + index) {}

  void call_when_ready(std::function<void()>&& callback) override {
    call_when_output_written(std::move(callback));
  }

 private:
  bool prepare_append() override { return !is_output_queue_full(); }
  bool try_flush() override {
    if (const int error = get_output_failure(); error != 0 && get_name() == kNames[1])
      throw_file_error("write to", "stdout", error);
    return true;
  }
};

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
      make_permanent(new StandardOutputPort(STDOUT_FILENO, 1)),
      make_permanent(new StandardOutputPort(STDERR_FILENO, 2)),
  };
  return *ports[index];
}

}  // namespace alate
