#include "builtins/ports/port_arguments.h"
#include "objects/input_port.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using enum OperationKind;
using enum PortMode;

template <OperationKind kKind, PortMode kMode>
Value read_from_port(CallContext& call, std::optional<Value> port) {
  Value element;
  const auto read_byte = [&](Port& target) {
    element = static_cast<InputPort&>(target).read_single_byte(kKind);
    return element != kAbsent;
  };
  if ((kKind == kReadElement || kKind == kPeekElement) &&
      try_transfer(port ? *port : get_current_port(call, StandardStream::kInput),
                   BoundObject::kInput, kMode, read_byte)) {
    return element;
  }
  call.get_heap().charge_fuel(16);
  BoundObject& object = get_input_port(call, port, kMode);
  // What a socket has ready depends on when it is asked, so even a peek is an effect.
  if (object.has_flag(BoundObject::kSocket) && !may_change(object)) return call.suspend();
  return perform_operation(call, object, {kKind});
}

template <PortMode kMode>
Value read_elements(CallContext& call, size_t count, std::optional<Value> port) {
  call.request_poll();
  return perform_operation(
      call, get_input_port(call, port, kMode),
      {kReadElements, Value::from_fixnum(count), Value::from_boolean(kMode == kAny)});
}

Value get_eof_object() { return kEof; }
bool is_eof_object(Value value) { return value == kEof; }

constexpr Builtin kInputBuiltins[] = {
    {"(read [port])", "Reads one datum, or returns the end-of-file object.",
     invoke_builtin<read_from_port<kReadDatum, kTextual>>},
    {"(read-char [port])", "Reads one character.",
     invoke_builtin<read_from_port<kReadElement, kTextual>>},
    {"(peek-char [port])", "Returns the next character without consuming it.",
     invoke_builtin<read_from_port<kPeekElement, kTextual>>},
    {"(read-line [port])", "Reads a line, without its LF, CR or CRLF.",
     invoke_builtin<read_from_port<kReadLine, kTextual>>},
    {"(read-string count [port])", "Reads `count` characters, or as many as remain.",
     invoke_builtin<read_elements<kTextual>>},
    {"(char-ready? [port])", "Returns whether `read-char` would not wait.",
     invoke_builtin<read_from_port<kIsReady, kTextual>>},
    {"(read-u8 [port])", "Reads one byte.", invoke_builtin<read_from_port<kReadElement, kBinary>>},
    {"(peek-u8 [port])", "Returns the next byte without consuming it.",
     invoke_builtin<read_from_port<kPeekElement, kBinary>>},
    {"(read-bytevector count [port])", "Reads `count` bytes, or as many as remain.",
     invoke_builtin<read_elements<kBinary>>},
    {"(%read-undecoded-bytes count port)", "As `read-bytevector`, for a textual port too.",
     invoke_builtin<read_elements<kAny>>},
    {"(u8-ready? [port])", "Returns whether `read-u8` would not wait.",
     invoke_builtin<read_from_port<kIsReady, kBinary>>},
    {"(eof-object)", "Returns the end-of-file object.", invoke_builtin<get_eof_object>},
    {"(eof-object? value)", "Returns whether `value` is the end-of-file object.",
     invoke_builtin<is_eof_object>},
};

const BuiltinTopic kTopic("Input", kInputBuiltins);

}  // namespace
}  // namespace alate
