#include "cli/python_server.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <system_error>

#include "base/bytes.h"
#include "base/standard_streams.h"
#include "cli/error_display.h"
#include "compiler/top_level/builtin_library.h"

namespace alate {
namespace {

constexpr uint64_t kProtocolVersion = 1;

/// For a request or its reply, the number in the packet is the size of the buffer's content. A
/// request has the numbers of released handles, a text, and the arguments as a sequence.
enum class PacketKind : uint8_t {
  kEvaluate,     ///< The text is source.
  kCall,         ///< The text is a variable's name.
  kCallHandle,   ///< The procedure is the first argument.
  kDefine,       ///< The text is a variable's name, and the argument its value.
  kLoad,         ///< The argument is a path.
  kSynchronize,  ///< Interrupts the evaluation, if any. The reply is the same packet.
  kValue,
  kError,  ///< Four texts: the message, the REPL's report, the backtrace and the node's name.
};

struct Packet {
  uint64_t kind;
  uint64_t number;
};

std::span<char> map_buffer(int descriptor) {
  const off_t size = lseek(descriptor, 0, SEEK_END);
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot map the buffer for Python");
  close(descriptor);
  return {static_cast<char*>(address), static_cast<size_t>(size)};
}

const Syntax* make_request_form(Arena& arena, PacketKind kind, std::string_view name) {
  const auto make_call = [&](std::string_view head, std::vector<const Syntax*> items) {
    items.insert(items.begin(), make_builtin_identifier(arena, head));
    return make_list_syntax(arena, {}, items);
  };
  const Syntax* variable = arena.create(make_identifier(name));
  const Syntax* arguments = make_call("%get-python-arguments", {});
  switch (kind) {
    case PacketKind::kCall:
      return make_call("apply", {variable, arguments});
    case PacketKind::kCallHandle:
      return make_call("%apply-first", {arguments});
    case PacketKind::kDefine:
      return make_call("define", {variable, make_call("car", {arguments})});
    case PacketKind::kLoad:
      return make_call("load", {make_call("car", {arguments})});
    default:
      throw_decode_error("unknown kind of packet from Python");
  }
}

class PythonServer {
 public:
  PythonServer(Evaluator& evaluator, int socket_descriptor, int buffer_descriptor)
      : evaluator_(evaluator), socket_(socket_descriptor), buffer_(map_buffer(buffer_descriptor)) {}

  int serve_requests() {
    send_packet(PacketKind::kValue, kProtocolVersion);
    for (Packet packet{}; TEMP_FAILURE_RETRY(read(socket_, &packet, sizeof(packet))) > 0;) {
      const auto kind = static_cast<PacketKind>(packet.kind);
      if (kind == PacketKind::kSynchronize) {
        send_packet(kind, packet.number);
      } else if (const std::optional<int> exit_status = serve_request(kind, packet.number)) {
        return *exit_status;
      }
    }
    return EXIT_SUCCESS;
  }

 private:
  /// A failure shows at the next read.
  void send_packet(PacketKind kind, uint64_t number) const {
    const Packet packet{static_cast<uint64_t>(kind), number};
    TEMP_FAILURE_RETRY(send(socket_, &packet, sizeof(packet), MSG_NOSIGNAL));
  }

  bool has_packet_or_end() const {
    pollfd entry{.fd = socket_, .events = POLLIN};
    return poll(&entry, 1, 0) > 0;
  }

  std::optional<int> serve_request(PacketKind kind, size_t size) {
    ByteReader reader(ByteView(buffer_.data(), buffer_.size()).substr(0, size));
    PythonRequest python{.buffer = buffer_};
    for (auto count = reader.read_fixed<uint64_t>(); count > 0; --count)
      python.released_handles.push_back(reader.read_fixed<uint64_t>());
    // The forms refer to it, and the result overwrites the buffer.
    const std::string text(reader.read_raw(reader.read_fixed<uint64_t>()));
    python.arguments = reader.get_remaining();
    if (kind == PacketKind::kCall || kind == PacketKind::kCallHandle)
      python.call_key = static_cast<char>(kind) + text;

    const SourceText source{"<python>", kind == PacketKind::kEvaluate ? text : std::string_view()};
    EvaluationRequest request{.style = PresentationStyle::kPython, .python = std::move(python)};
    std::optional<EvaluationResult> result = read_request_forms(source, request);
    if (kind != PacketKind::kEvaluate)
      request.forms = {make_request_form(*request.arena, kind, text)};
    if (!result)
      result =
          evaluator_.evaluate_forms(std::move(request), [this] { return has_packet_or_end(); });

    flush_standard_streams();
    if (result->status == EvaluationResult::Status::kExited) return result->exit_code;
    if (result->status == EvaluationResult::Status::kFailed) {
      send_error(*result, source);
    } else {
      send_packet(PacketKind::kValue, result->python_value_size);
    }
    return std::nullopt;
  }

  void send_error(const EvaluationResult& failure, SourceText source) {
    Bytes reply;
    ByteWriter writer(reply);
    for (const std::string& text :
         {failure.message, format_failure(failure, source), format_backtrace(failure.backtrace),
          failure.node.empty() ? evaluator_.get_node_name() : failure.node}) {
      writer.write_fixed(uint64_t{text.size()});
      writer.write_raw(text);
    }
    send_packet(PacketKind::kError, reply.copy(buffer_.data(), buffer_.size()));
  }

  Evaluator& evaluator_;
  const int socket_;
  const std::span<char> buffer_;
};

}  // namespace

int serve_python(Evaluator& evaluator, int socket_descriptor, int buffer_descriptor) {
  return PythonServer(evaluator, socket_descriptor, buffer_descriptor).serve_requests();
}

}  // namespace alate
