#include "node/components/snapshot_payload.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/wire/deferred_message.h"
#include "codec/wire/encoded_messages.h"
#include "codec/wire/symbol_meter.h"
#include "codec/wire/wire.h"
#include "node/proxy/messages.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

/// The charge for a run of encoded messages falls only when its last one has been received.
constexpr size_t kMaxRunSize = size_t{16} << 10;
constexpr size_t kMaxDeferredSymbolSize = size_t{64} << 10;
/// The Message::kind in the record of a result of make_refused_message.
constexpr uint8_t kRefusedKind = UINT8_MAX;

/// Lets several payloads share one Dependencies, to which each refers by index.
class DependencyTable {
 public:
  void write_payload(ByteWriter& writer, ByteView bytes, const Dependencies& dependencies) {
    writer.write_bytes(bytes);
    write_indices(writer, dependencies.blobs, dependencies_.blobs);
    write_indices(writer, dependencies.references, dependencies_.references);
  }
  Dependencies take_dependencies() { return std::move(dependencies_); }

 private:
  template <typename Pointer>
  void write_indices(ByteWriter& writer, const std::vector<Pointer>& entries,
                     std::vector<Pointer>& table) {
    writer.write_varint(entries.size());
    for (const Pointer& entry : entries) {
      const auto [index, is_new] = indices_.try_emplace(entry.get(), table.size());
      if (is_new) table.push_back(entry);
      writer.write_varint(index->second);
    }
  }

  Dependencies dependencies_;
  boost::unordered_flat_map<const void*, size_t> indices_;
};

template <typename Pointer>
std::vector<Pointer> read_indices(ByteReader& reader, const std::vector<Pointer>& table) {
  std::vector<Pointer> entries;
  for (size_t count = reader.read_count(); count > 0; --count) {
    const uint64_t index = reader.read_varint();
    if (index >= table.size()) throw DecodeError("a snapshot has an invalid dependency index");
    entries.push_back(table[index]);
  }
  return entries;
}

/// The inverse of DependencyTable::write_payload.
std::pair<ByteView, Dependencies> read_payload(ByteReader& reader, const Dependencies& table) {
  const ByteView bytes = reader.read_bytes();
  return {bytes,
          {.blobs = read_indices(reader, table.blobs),
           .references = read_indices(reader, table.references)}};
}

/// A scratch heap holds no earlier receipt of a segment, so the message keeps sharing it.
Payload encode_message(const Message& message) {
  const ScratchHeap scratch;
  Heap& heap = scratch.get_heap();
  return encode_value(heap, unpack_message(heap, message), kMigrationOptions);
}

/// Returns one record per message: its kind and its payload. With `merges_runs`, consecutive plain
/// messages without dependencies become one of kEncodedMessagesKind.
Bytes encode_messages(std::span<const Message* const> messages, DependencyTable& table,
                      bool merges_runs) {
  Bytes records;
  ByteWriter writer(records);
  Bytes run;
  const auto end_run = [&] {
    if (run.empty()) return;
    writer.write_byte(kEncodedMessagesKind);
    table.write_payload(writer, std::exchange(run, {}), {});
  };
  bool is_in_list = false;
  for (const Message* message : messages) {
    const bool follows_prefix = std::exchange(is_in_list, message->kind == Mailbox::kListPrefix);
    if (run.size() >= kMaxRunSize) end_run();
    if (message->kind == kEncodedMessagesKind) {
      run += message->get_raw_bytes();
      continue;
    }
    const bool is_refused = is_refused_message(*message);
    const Payload payload = is_refused ? Payload() : encode_message(*message);
    if (merges_runs && message->kind == 0 && !follows_prefix && !is_refused &&
        payload.dependencies.is_empty()) {
      ByteWriter(run).write_bytes(payload.bytes);
      continue;
    }
    end_run();
    writer.write_byte(is_refused ? kRefusedKind : message->kind);
    table.write_payload(writer, payload.bytes, payload.dependencies);
  }
  end_run();
  return records;
}

MessagePtr decode_message(uint8_t kind, ByteView bytes, const Dependencies& dependencies) {
  if (kind == kRefusedKind) return make_refused_message();
  if (kind == kEncodedMessagesKind && !bytes.empty()) return wrap_encoded_values(bytes);
  if (kind == 0) return decode_or_defer(bytes, dependencies);
  if (kind != Mailbox::kListPrefix && kind != Mailbox::kBatch)
    throw DecodeError("a snapshot has a message of an unknown kind");
  MessagePtr message = decode_to_message(bytes, dependencies);
  message->kind = kind;
  return message;
}

std::vector<MessagePtr> decode_messages(ByteView records, const Dependencies& table) {
  std::vector<MessagePtr> messages;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const uint8_t kind = reader.read_byte();
    const auto [bytes, dependencies] = read_payload(reader, table);
    messages.push_back(decode_message(kind, bytes, dependencies));
  }
  return messages;
}

MessagePtr decode_optional_message(ByteView records, const Dependencies& table) {
  std::vector<MessagePtr> messages = decode_messages(records, table);
  return messages.empty() ? nullptr : std::move(messages.front());
}

}  // namespace

Payload encode_snapshot(const ProcessSnapshot& snapshot, const OwnerId& owner,
                        ByteView registrations) {
  const SymbolMeter symbols;
  Heap& heap = Worker::get_current().get_heap();
  const Payload summary = encode_value(heap, snapshot.summary, kMigrationOptions);
  DependencyTable table;
  const Payload state = encode_value(heap, snapshot.state, kMigrationOptions);

  Payload messages;
  ByteWriter message_writer(messages.bytes);
  for (const auto* list : {&snapshot.taken_messages, &snapshot.incoming_messages})
    message_writer.write_bytes(encode_messages(*list, table, /*merges_runs=*/true));
  for (const Message* message : {snapshot.answer, snapshot.exit_reason}) {
    message_writer.write_bytes(
        encode_messages({&message, message != nullptr ? 1U : 0U}, table, /*merges_runs=*/false));
  }
  move_large_encoding_to_blob(messages);

  Payload payload;
  ByteWriter writer(payload.bytes);
  writer.write_bytes(registrations);
  write_owner_id(writer, owner);
  writer.write_varint(snapshot.memory_size + symbols.get_byte_count());
  writer.write_byte(get_current_owner().may_cause_effects());
  writer.write_bytes(snapshot.paid_watches);
  // A summary that is too large to be inline is omitted, because the state contains it. Without
  // one the state is decoded on arrival, so that its symbols are charged before the next admission.
  const bool has_summary =
      summary.dependencies.is_empty() && symbols.get_byte_count() <= kMaxDeferredSymbolSize;
  writer.write_bytes(has_summary ? ByteView(summary.bytes) : ByteView());
  table.write_payload(writer, state.bytes, state.dependencies);
  table.write_payload(writer, messages.bytes, messages.dependencies);
  payload.dependencies = table.take_dependencies();
  return payload;
}

SnapshotReader::SnapshotReader(const Payload& snapshot) : dependencies_(snapshot.dependencies) {
  ByteReader reader(snapshot.bytes);
  registrations_ = reader.read_bytes();
  owner_ = read_owner_id(reader);
  source_memory_size_ = reader.read_varint();
  may_cause_effects_ = reader.read_byte() != 0;
  paid_watches_ = reader.read_bytes();
  summary_ = reader.read_bytes();
  const auto resolve_part = [this](ByteView bytes, const Dependencies& dependencies) {
    const ByteView encoding = resolve_encoding(bytes, dependencies);
    if (encoding.data() != bytes.data()) encoding_blobs_.push_back(dependencies.blobs.back());
    return encoding;
  };
  std::tie(state_, state_dependencies_) = read_payload(reader, dependencies_);
  resolve_part(state_, state_dependencies_);
  messages_ = std::apply(resolve_part, read_payload(reader, dependencies_));
}

size_t SnapshotReader::estimate_private_bytes() const {
  constexpr size_t kMaxDecodedBytesPerByte = 16;  // The size at the source includes garbage.
  const ByteView state = resolve_encoding(state_, state_dependencies_);
  // The size at the source excludes an overlay, which becomes a private copy.
  return std::max(
      std::min(source_memory_size_, kMaxDecodedBytesPerByte * (state.size() + messages_.size())),
      get_decoded_size(state) + messages_.size());
}

UnpaidObjects SnapshotReader::find_unpaid_objects() const {
  UnpaidObjects objects;
  objects.add_dependencies(dependencies_, encoding_blobs_);
  return objects;
}

RestoredState SnapshotReader::decode_state() const {
  ByteReader reader(messages_);
  return {.state = summary_.empty() ? decode_to_message(state_, state_dependencies_)
                                    : decode_or_defer(state_, state_dependencies_),
          .summary = summary_.empty() ? nullptr : decode_to_message(summary_, {}),
          .taken_messages = decode_messages(reader.read_bytes(), dependencies_),
          .incoming_messages = decode_messages(reader.read_bytes(), dependencies_),
          .answer = decode_optional_message(reader.read_bytes(), dependencies_),
          .exit_reason = decode_optional_message(reader.read_bytes(), dependencies_),
          .paid_watches = paid_watches_};
}

}  // namespace alate
