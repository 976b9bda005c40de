#include "objects/input_port.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include "data/unicode.h"
#include "value/error.h"
#include "value/utf8.h"

namespace alate {
namespace {

constexpr size_t kReadSize = size_t{64} << 10;

DatumParser datum_parser = nullptr;

bool is_readable(int descriptor) {
  pollfd request = {.fd = descriptor, .events = POLLIN};
  return poll(&request, 1, 0) > 0;
}

/// As InputSource::read_bytes.
ssize_t read_bytes(int descriptor, std::span<char> bytes) {
  const ssize_t size = read(descriptor, bytes.data(), bytes.size());
  return size < 0 ? -errno : size;
}

/// The size of the first `count` characters of `utf8`, or nothing if it has fewer complete ones.
std::optional<size_t> measure_characters(std::string_view utf8, size_t count, bool is_at_end) {
  std::string_view rest = utf8;
  for (; count != 0; --count) {
    if (rest.empty()) return std::nullopt;
    const size_t sequence_size = std::min(std::countl_one(static_cast<uint8_t>(rest[0])), 4);
    if (!is_at_end && rest.size() < sequence_size) return std::nullopt;
    take_utf8_character(rest);
  }
  return utf8.size() - rest.size();
}

}  // namespace

void set_datum_parser(DatumParser parser) { datum_parser = parser; }

InputPort::InputPort(Bytes content, bool is_binary)
    : Port(kInput | (is_binary ? kBinary : 0), {}), buffer_(std::move(content)) {
  set_buffer_size(buffer_.capacity());
}

InputPort::InputPort(int descriptor, std::string_view name, bool is_binary,
                     std::optional<uint64_t> permanent_serial)
    : Port(kInput | (is_binary ? kBinary : 0), name, permanent_serial),
      descriptor_(descriptor),
      may_have_byte_order_mark_(!is_binary) {}

InputPort& InputPort::open(const std::string& path, bool is_binary) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) throw_file_error("open", path);
  count_external_allocation(kFileDescriptorCost);
  return *new InputPort(descriptor, path, is_binary);
}

InputPort::InputPort(std::shared_ptr<InputSource> socket, std::string_view name, bool is_binary)
    : Port(kInput | kSocket | (is_binary ? kBinary : 0), name), socket_(std::move(socket)) {
  count_external_allocation(kFileDescriptorCost);
}

InputPort::~InputPort() { InputPort::close(); }

void InputPort::save_state(ByteWriter& state) const {
  Port::save_state(state);
  state.write_byte(folds_case_);
  state.write_raw(get_unread());
}

void InputPort::load_state(ByteReader& state) {
  Port::load_state(state);
  folds_case_ = state.read_byte() != 0;
  buffer_ = state.get_remaining();
  set_buffer_size(buffer_.capacity());
}

void InputPort::close() {
  if (descriptor_ == STDIN_FILENO) return;  // The REPL takes back the buffered input.
  if (descriptor_ > STDIN_FILENO) {
    end_descriptor_waits(descriptor_, Readiness::kReadable);
    ::close(descriptor_);
  }
  if (socket_) std::exchange(socket_, nullptr)->close_input();
  descriptor_ = -1;
  Bytes().swap(buffer_);
  offset_ = 0;
}

std::optional<Value> InputPort::transfer(const OperationContext& context,
                                         const Operation& operation) {
  if (const Value element = read_single_byte(operation.kind); element != kAbsent) return element;
  require_open();
  for (bool is_at_end = descriptor_ < 0 && !socket_;; is_at_end = !fill_buffer(context.heap)) {
    if (const auto result = read_buffered(context.heap, operation, is_at_end)) return result;
    if (is_at_end) return kEof;
    if (!(socket_ ? socket_->is_readable() : is_readable(descriptor_))) {
      trim_buffer();
      return operation.kind == OperationKind::kIsReady ? std::optional(kFalse) : std::nullopt;
    }
  }
}

std::optional<Value> InputPort::read_buffered(Heap& heap, const Operation& operation,
                                              bool is_at_end) {
  switch (operation.kind) {
    case OperationKind::kIsReady:
      return is_at_end || !get_unread().empty() ? std::optional(kTrue) : std::nullopt;
    case OperationKind::kPeekElement:
    case OperationKind::kReadElement:
    case OperationKind::kReadElements:
      return read_elements(heap, operation, is_at_end);
    case OperationKind::kReadLine:
      return read_line(heap, is_at_end);
    case OperationKind::kReadDatum:
      return read_datum(heap, is_at_end);
    default:
      throw_unsupported_operation();
  }
}

void InputPort::check_encoding(ByteView text, size_t consumed_size) {
  const std::optional<size_t> index = find_invalid_utf8(text);
  if (!index) return;
  offset_ += consumed_size;
  throw SchemeError(ErrorKind::kRead,
                    fmt::format("byte 0x{:02x} is not valid UTF-8; save the file as UTF-8, or read "
                                "it through a binary port",
                                static_cast<uint8_t>(text[*index])));
}

std::optional<Value> InputPort::read_elements(Heap& heap, const Operation& operation,
                                              bool is_at_end) {
  const bool is_sequence = operation.kind == OperationKind::kReadElements;
  const size_t count = is_sequence ? operation.first.get_fixnum() : 1;
  ByteView bytes = get_unread();
  const bool is_binary = has_flag(kBinary) || operation.second == kTrue;
  const std::optional<size_t> size = !is_binary ? measure_characters(bytes, count, is_at_end)
                                     : count <= bytes.size() ? std::optional(count)
                                                             : std::nullopt;
  if (!size && (!is_at_end || bytes.empty())) return std::nullopt;
  bytes = bytes.substr(0, size.value_or(bytes.size()));
  const size_t consumed_size = operation.kind == OperationKind::kPeekElement ? 0 : bytes.size();
  Value result;
  if (is_binary) {
    result = is_sequence ? heap.make_bytevector(bytes)
                         : Value::from_fixnum(static_cast<uint8_t>(bytes[0]));
  } else {
    check_encoding(bytes, consumed_size);
    result =
        is_sequence ? heap.make_string(bytes) : Value::from_character(take_utf8_character(bytes));
  }
  offset_ += consumed_size;
  return result;
}

std::optional<Value> InputPort::read_line(Heap& heap, bool is_at_end) {
  const ByteView text = get_unread();
  const size_t length =
      std::ranges::find_if(text, [](char byte) { return byte == '\n' || byte == '\r'; }) -
      text.begin();
  const ByteView rest = text.substr(length);
  if (text.empty() || (!is_at_end && (rest.empty() || rest == "\r"))) return std::nullopt;
  const size_t size = length + (rest.starts_with("\r\n") ? 2 : std::min<size_t>(rest.size(), 1));
  check_encoding(text.substr(0, length), size);
  const Value line = heap.make_string(text.substr(0, length));
  offset_ += size;
  return line;
}

std::optional<Value> InputPort::read_datum(Heap& heap, bool is_at_end) {
  ByteView text = get_unread();
  bool folds_case = folds_case_;
  const auto consume_text = [&] {
    offset_ = buffer_.size() - text.size();
    folds_case_ = folds_case;
  };
  try {
    const std::optional<Value> datum = datum_parser(heap, text, is_at_end, folds_case);
    if (datum) consume_text();
    return datum;
  } catch (const SchemeError&) {
    consume_text();
    throw;
  }
}

void InputPort::trim_buffer() {
  constexpr size_t kMaxCopiedSize = 4096;
  if (get_unread().size() > kMaxCopiedSize) return;
  Bytes(get_unread()).swap(buffer_);
  offset_ = 0;
  set_buffer_size(buffer_.capacity());
}

bool InputPort::fill_buffer(const Heap& heap) {
  buffer_.erase(0, std::exchange(offset_, 0));
  const size_t old_size = buffer_.size();
  if (old_size > std::max(heap.get_allocation_limit() / 4, kReadSize)) {
    throw SchemeError(
        ErrorKind::kLimit,
        fmt::format("reading over {} bytes at once exceeds the available memory", old_size));
  }
  // Doubling keeps the repeated scans of a long line or datum linear in total.
  buffer_.resize(old_size + std::max(old_size, kReadSize));
  set_buffer_size(buffer_.capacity());
  const std::span<char> space = std::span(buffer_).subspan(old_size);
  const ssize_t read_size = socket_ ? socket_->read_bytes(space) : read_bytes(descriptor_, space);
  buffer_.resize(old_size + std::max<ssize_t>(read_size, 0));
  if (read_size < 0 && read_size != -EINTR && read_size != -EAGAIN)
    throw_file_error("read from", get_name(), static_cast<int>(-read_size));
  if (std::exchange(may_have_byte_order_mark_, false) && buffer_.starts_with("\xEF\xBB\xBF")) {
    offset_ = 3;
  }
  if (skips_blank_line_) {
    offset_ = std::min(buffer_.find_first_not_of(" \t\r", offset_), buffer_.size());
    skips_blank_line_ = offset_ == buffer_.size();
    offset_ += get_unread().starts_with('\n');
  }
  return read_size != 0;
}

Bytes InputPort::exchange_unread(Bytes text, bool skips_blank_line) {
  const std::lock_guard lock(mutex_);
  skips_blank_line_ = skips_blank_line;
  buffer_.erase(0, std::exchange(offset_, 0));
  return std::exchange(buffer_, std::move(text));
}

void InputPort::call_when_ready(std::function<void()>&& callback) {
  const std::lock_guard lock(mutex_);
  if (socket_) return socket_->call_when_readable(std::move(callback));
  call_when_polled(descriptor_, Readiness::kReadable, std::move(callback));
}

}  // namespace alate
