#include "cluster/routing/routed_signal.h"

namespace alate {
namespace {

enum HeaderFlag : uint8_t {
  kHasSenderNode = 1,
  kHasTargetNode = 2,
  kHasVersions = 4,
  kHasFailure = 8,
  kHasDependencies = 16,
  kIsLossSilent = 32,
  kIsBurst = 64,
  kIsSentDuringPause = 128,
};

}  // namespace

RoutedSignal make_failure_answer(const RoutedSignal& request, SignalFailure failure,
                                 NodeId failed_node) {
  using enum SignalKind;
  SignalKind kind = kDown;
  if (starts_link(request.kind)) kind = kExit;
  if (request.kind == kLocate || request.kind == kMigrate) kind = kResult;
  return {kind, request.target, request.sender, request.ref, failure, failed_node};
}

RoutedSignal make_node_down_substitute(RoutedSignal answer, NodeId failed_node) {
  answer.failure = SignalFailure::kNodeDownUnknown;
  answer.failed_node = failed_node;
  return answer;
}

void SignalHeader::write(HeaderBuffer& output, NodeId source, NodeId destination) const {
  UncheckedWriter buffer(output.get_cursor());  // A local cursor stays in a register.
  const uint8_t flags = (signal.sender.node != source ? kHasSenderNode : 0) |
                        (signal.target.node != destination ? kHasTargetNode : 0) |
                        ((target_version | sender_version) != 0 ? kHasVersions : 0) |
                        (signal.failure != SignalFailure::kNone ? kHasFailure : 0) |
                        (has_dependencies ? kHasDependencies : 0) |
                        (signal.is_loss_silent ? kIsLossSilent : 0) | (is_burst ? kIsBurst : 0) |
                        (signal.is_sent_during_pause ? kIsSentDuringPause : 0);
  buffer.write_fixed(signal.kind);
  buffer.write_fixed(flags);
  buffer.write_varint(signal.sender.serial);
  buffer.write_varint(signal.target.serial);
  if (has_ref(signal.kind)) {
    buffer.write_fixed(signal.ref.node);
    buffer.write_varint(signal.ref.serial);
  }
  if (has_tag(signal.kind)) buffer.write_fixed(signal.tag);
  if ((flags & kHasSenderNode) != 0) buffer.write_fixed(signal.sender.node);
  if ((flags & kHasTargetNode) != 0) buffer.write_fixed(signal.target.node);
  if ((flags & kHasVersions) != 0) {
    buffer.write_varint(target_version);
    buffer.write_varint(sender_version);
  }
  if ((flags & kHasFailure) != 0) {
    buffer.write_fixed(signal.failure);
    buffer.write_fixed(signal.failed_node);
  }
  static_cast<UncheckedWriter&>(output) = buffer;
}

[[gnu::flatten]] SignalHeader SignalHeader::read(ByteReader& input, NodeId source,
                                                 NodeId destination) {
  ByteReader reader(input.get_remaining());
  SignalHeader header;
  RoutedSignal& signal = header.signal;
  signal.kind = reader.read_fixed<SignalKind>();
  const uint8_t flags = reader.read_byte();
  signal.sender = {source, reader.read_varint()};
  signal.target = {destination, reader.read_varint()};
  if (has_ref(signal.kind)) signal.ref = {reader.read_fixed<NodeId>(), reader.read_varint()};
  if (has_tag(signal.kind)) signal.tag = reader.read_fixed<WatchTag>();
  if ((flags & kHasSenderNode) != 0) signal.sender.node = reader.read_fixed<NodeId>();
  if ((flags & kHasTargetNode) != 0) signal.target.node = reader.read_fixed<NodeId>();
  if ((flags & kHasVersions) != 0) {
    header.target_version = reader.read_varint();
    header.sender_version = reader.read_varint();
  }
  if ((flags & kHasFailure) != 0) {
    signal.failure = reader.read_fixed<SignalFailure>();
    signal.failed_node = reader.read_fixed<NodeId>();
  }
  header.has_dependencies = (flags & kHasDependencies) != 0;
  signal.is_loss_silent = (flags & kIsLossSilent) != 0;
  signal.is_sent_during_pause = (flags & kIsSentDuringPause) != 0;
  header.is_burst = (flags & kIsBurst) != 0;
  if (header.is_burst &&
      (signal.kind != SignalKind::kMessage || header.has_dependencies || reader.is_at_end())) {
    throw DecodeError("a burst has no messages");
  }
  if (signal.kind > SignalKind::kMoved || signal.failure > SignalFailure::kNodeDownUnknown) {
    throw DecodeError("signal has an unknown kind or failure");
  }
  input = reader;
  return header;
}

}  // namespace alate
