#include "codec/wire/code_blob.h"

#include "bytecode/closure.h"
#include "codec/segments/segment_instance.h"
#include "codec/wire/graph_reader.h"
#include "codec/wire/graph_writer.h"
#include "codec/wire/object_validation.h"
#include "codec/wire/wire_format.h"

namespace alate {
namespace {

struct CodecAttachment final : CodeAttachment {
  ~CodecAttachment() override { delete blob.load(); }
  void trace() const override {
    mark_if_collecting(shared_closure);
    if (const NodeBlob* attached = blob) attached->trace();
  }

  std::atomic<NodeBlob*> blob = nullptr;
  std::atomic<Value> shared_closure = kFalse;
};

CodecAttachment& get_attachment(const Code& code) {
  constexpr auto kKind = Code::AttachmentKind::kCodec;
  CodeAttachment* attachment = code.get_attachment(kKind);
  if (attachment == nullptr) attachment = &code.attach(kKind, std::make_unique<CodecAttachment>());
  return static_cast<CodecAttachment&>(*attachment);
}

const NodeBlob& attach_blob(const Code& code, NodeBlob::Content content) {
  auto blob = std::make_unique<NodeBlob>(code, std::move(content));
  NodeBlob* existing = nullptr;
  if (!get_attachment(code).blob.compare_exchange_strong(existing, blob.get())) return *existing;
  blob->publish();
  return *blob.release();
}

template <typename T>
void write_array(ByteWriter& writer, const std::vector<T>& elements) {
  writer.write_bytes(view_as_bytes(elements.data(), elements.size()));
}

template <typename T>
std::vector<T> read_array(ByteReader& reader) {
  const ByteView bytes = reader.read_bytes();
  std::vector<T> elements(bytes.size() / sizeof(T));
  bytes.copy(reinterpret_cast<char*>(elements.data()), elements.size() * sizeof(T));
  return elements;
}

}  // namespace

const NodeBlob* find_code_blob(const Code& code) { return get_attachment(code).blob; }

void encode_code_blob(const Code& code) {
  const CodeDefinition& definition = code.get_definition();
  NodeBlob::Content content;
  ByteWriter writer(content.manifest.head);
  writer.write_fixed(BlobFormat::kCode);
  writer.write_fixed(definition.required_count);
  writer.write_byte(definition.has_rest);
  writer.write_byte(definition.is_dispatcher);
  writer.write_fixed(definition.register_count);
  writer.write_fixed(definition.free_count);
  write_array(writer, definition.instructions);
  write_array(writer, definition.lines);
  writer.write_varint(definition.library_calls.size());
  for (const LibraryCallRange& range : definition.library_calls) {
    writer.write_varint(range.start);
    writer.write_bytes(range.procedure_name);
  }
  writer.write_byte(definition.is_stamped);

  GraphWriter values(content.manifest.head, content.dependencies);
  values.write_external_values(definition.constants);
  values.write_external_values(definition.global_names);
  values.write_external_values(definition.free_names);
  values.write_external_value(definition.name);
  values.write_external_value(definition.file);
  writer.write_varint(definition.children.size());
  for (const Code* child : definition.children) values.write_external_value(child->get_value());
  content.compute_hashes();
  attach_blob(code, std::move(content));
}

const NodeBlob& decode_code_blob(NodeBlob::Content content) {
  CodeDefinition definition;
  ByteReader reader(content.manifest.head);
  reader.read_fixed<BlobFormat>();
  definition.required_count = reader.read_fixed<uint16_t>();
  definition.has_rest = reader.read_byte() != 0;
  definition.is_dispatcher = reader.read_byte() != 0;
  definition.register_count = reader.read_fixed<uint16_t>();
  definition.free_count = reader.read_fixed<uint16_t>();
  definition.instructions = read_array<Instruction>(reader);
  definition.lines = read_array<uint32_t>(reader);
  definition.library_calls.resize(reader.read_count());
  for (LibraryCallRange& range : definition.library_calls) {
    range.start = reader.read_varint();
    range.procedure_name = reader.read_bytes();
  }
  definition.is_stamped = reader.read_byte() != 0;

  GraphReader values(reader, content.dependencies);
  definition.constants = values.read_external_values();
  definition.global_names = values.read_external_values();
  definition.free_names = values.read_external_values();
  definition.name = values.read_external_value();
  definition.file = values.read_external_value();
  const Code& code = create_decoded_code(std::move(definition), values.read_external_values());
  return attach_blob(code, std::move(content));
}

Value get_shared_closure(const Code& code) {
  std::atomic<Value>& slot = get_attachment(code).shared_closure;
  Value existing = slot.load(std::memory_order_acquire);
  if (!existing.is_false()) return existing;
  const Value words[] = {Header(ObjectType::kClosure, ClosureRef::kFirstFreeSlot).get_word(),
                         code.get_value(), kFalse, Value{}};
  code.mark();
  const Value closure = SegmentInstance::create(words, SegmentKind::kSnapshot).get_first_object();
  return slot.compare_exchange_strong(existing, closure) ? closure : existing;
}

bool is_shared_closure(Value value) {
  return value.is_closure() &&
         get_attachment(ClosureRef(value).get_code()).shared_closure.load() == value;
}

}  // namespace alate
