#include "codec/wire/encoded_messages.h"

#include "codec/wire/wire.h"
#include "value/error.h"

namespace alate {

MessagePtr wrap_encoded_value(ByteView encoding) {
  char prefix[kMaxVarintSize];
  UncheckedWriter writer(prefix);
  writer.write_varint(encoding.size());
  MessagePtr message =
      Message::create_raw(kEncodedMessagesKind, {prefix, writer.get_cursor()}, encoding);
  BlockAllocator::prefetch_next_block(message->get_size());
  return message;
}

MessagePtr wrap_encoded_values(ByteView encodings) {
  for (ByteReader reader(encodings); !reader.is_at_end();) reader.read_bytes();
  return Message::create_raw(kEncodedMessagesKind, {}, encodings);
}

size_t count_encoded_values(const Message& message) {
  size_t count = 0;
  for (ByteReader reader(message.get_raw_bytes()); !reader.is_at_end(); ++count)
    reader.read_bytes();
  return count;
}

size_t get_decoded_size(ByteView encoding) {
  constexpr size_t kPairWordCount = 2;
  // An encoding starts with its word count.
  const size_t word_count =
      encoding.empty() ? 0 : std::min(ByteReader(encoding).read_varint(), encoding.size());
  return (kPairWordCount + word_count) * sizeof(Value);
}

size_t compute_expansion_factor(ByteView encoding) {
  return std::max<size_t>(get_decoded_size(encoding) / (encoding.size() + 1), 1);
}

double estimate_expansion_factor(const Message& message) {
  constexpr size_t kSampleCount = 16;
  const ByteView encodings = message.get_raw_bytes();
  ByteReader reader(encodings);
  size_t decoded_size = 0;
  try {
    for (size_t count = 0; count < kSampleCount && !reader.is_at_end(); ++count) {
      decoded_size += get_decoded_size(reader.read_bytes());
    }
  } catch (const DecodeError&) {
    return 1;  // The receiver reports the error.
  }
  const double sampled_fraction =
      1 - static_cast<double>(reader.get_remaining().size()) / encodings.size();
  return decoded_size / (sampled_fraction * message.get_size());
}

Value decode_received_value(Heap& heap, ByteView encoding) {
  try {
    return encoding.empty() ? kFalse : decode_value(heap, encoding);
  } catch (const DecodeError& error) {
    throw SchemeError(std::string("cannot decode a message from another node: ") + error.what());
  }
}

}  // namespace alate
