#include "codec/wire/graph_writer.h"

#include <algorithm>

#include "base/check.h"
#include "bytecode/closure.h"
#include "bytecode/named_procedure.h"
#include "codec/segments/content_marks.h"
#include "codec/wire/code_blob.h"
#include "codec/wire/leaf_encoding.h"
#include "codec/wire/symbol_meter.h"
#include "data/hash_table.h"
#include "objects/bound_object.h"
#include "value/error.h"

namespace alate {

inline void GraphWriter::introduce_next_object() {
  const Value first_word = words_[introduced_word_count_];
  introduced_word_count_ += get_object_word_count(first_word);
  if (!first_word.is_header()) return write_token(writer_, Token::kNewPair);
  write_object_header(writer_, Header(first_word));
}

inline void GraphWriter::write_value(Value value) {
  const size_t index = (value.get_bits() - base_) / (2 * sizeof(Value)) * 2;
  if (!value.is_pointer() || index >= words_.size()) return write_leaf(value);
  if (index == introduced_word_count_) return introduce_next_object();
  ALATE_CHECK(index < introduced_word_count_);
  write_token(writer_, Token::kBackReference);
  writer_.write_varint(index / 2);
}

void GraphWriter::set_bundle(const SegmentInstance& bundle) {
  bundle_ = &bundle;
  size_t index = 0;
  for (const Value object : VectorRef(bundle.get_first_object()).get_slots())
    bundle_indexes_.emplace(object, index++);
}

void GraphWriter::write_graph(const FlatGraph& graph) {
  words_ = graph.words;
  write_objects();
  write_value(graph.root);
  writer_.flush_bytes();
}

void GraphWriter::write_segment(std::span<const Value> words) {
  words_ = words;
  base_ = reinterpret_cast<uint64_t>(words.data());
  write_objects();
  writer_.flush_bytes();
}

[[gnu::flatten]] void GraphWriter::write_objects() {
  writer_.write_varint(words_.size());
  size_t storage_index = 0;
  for (size_t index = 0; index < words_.size();) {
    if (index == introduced_word_count_) introduce_next_object();
    const Value* object = &words_[index];
    if (!object->is_header()) {
      if (index + 2 == introduced_word_count_) index = write_list_cells(index);
      write_value(words_[index++]);
      write_value(words_[index++]);
      continue;
    }
    if (storage_index < table_storages_.size() && table_storages_[storage_index].first == index) {
      index += write_table_storage(object, table_storages_[storage_index++].second);
      continue;
    }
    const Header header(*object);
    if (header.get_type() == ObjectType::kHashTable && base_ == 0) note_hash_table(object);
    if (header.has_slots()) {
      for (const Value slot : std::span(object + 1, header.get_length())) write_value(slot);
    } else {
      write_raw_contents(writer_, object);
    }
    index += header.get_word_count();
  }
}

/// Writes the last introduced pair, at `index`, and its successors, for as long as each has an
/// immediate car and the next object as its cdr. Returns the index of the first that is left.
inline size_t GraphWriter::write_list_cells(size_t index) {
  constexpr size_t kBatchSize = 32;
  const Value* const words = words_.data();
  const uint64_t cdr_base = base_ + 2 * sizeof(Value) + Value::kPairTag;
  const auto is_list_cell = [&] {
    const Value car = words[index];
    return words[index + 1].get_bits() == cdr_base + index * sizeof(Value) && !car.is_pointer() &&
           !car.is_pid() && !car.is_ref();
  };
  for (const size_t last_index = words_.size() - 2; index < last_index && is_list_cell();) {
    const size_t end_index = std::min(last_index, index + 2 * kBatchSize);
    writer_.write_unchecked(kBatchSize * (2 + kMaxVarintSize), [&](UncheckedWriter& writer) {
      for (; index < end_index && is_list_cell(); index += 2) {
        write_immediate(writer, words[index]);
        write_token(writer, Token::kNewPair);
      }
    });
  }
  introduced_word_count_ = index + 2;
  return index;
}

/// Precedes the slots of a table in a flat graph, which introduce its storage.
[[gnu::noinline]] void GraphWriter::note_hash_table(const Value* object) {
  constexpr size_t kMinEntryCount = 8;
  alignas(16) std::array<Value, 16> resolved_words{};
  std::transform(object, object + std::min(get_object_word_count(*object), resolved_words.size()),
                 resolved_words.begin(),
                 [this](Value word) { return resolve_offset(word, words_.data()); });
  const HashTableRef table(Value::from_address(resolved_words.data(), Value::kObjectTag));
  if (!HashTableRef::matches(table) || table.get_entry_limit() < kMinEntryCount) return;
  const Value* entries = table.get_entries().get_value().get_address();
  if (entries == words_.data() + introduced_word_count_ &&
      table.get_buckets().get_value().get_address() == entries + get_object_word_count(*entries) &&
      table.has_derivable_index()) {
    table_storages_.emplace_back(introduced_word_count_, table.get_entry_limit());
  }
}

/// Returns the word count of the entries and the buckets.
[[gnu::flatten, gnu::noinline]] size_t GraphWriter::write_table_storage(const Value* entries,
                                                                        size_t entry_count) {
  size_t word_count = get_object_word_count(*entries);
  word_count += get_object_word_count(entries[word_count]);
  const size_t min_size = writer_.get_size() + word_count;
  write_token(writer_, Token::kTableStorage);
  writer_.write_varint(entry_count);
  for (size_t entry = 0; entry < entry_count; ++entry) {
    const Value* words = entries + 1 + entry * HashTableRef::kWordsPerEntry;
    write_value(words[HashTableRef::kKeyWord]);
    write_value(words[HashTableRef::kValueWord]);
  }
  while (writer_.get_size() < min_size) writer_.write_byte(0);
  return word_count;
}

void GraphWriter::write_leaf(Value value) {
  if (value.is_pointer() || value.is_pid() || value.is_ref()) return write_identity(value);
  writer_.write_unchecked(1 + kMaxVarintSize,
                          [value](UncheckedWriter& writer) { write_immediate(writer, value); });
}

void GraphWriter::write_external_values(std::span<const Value> values) {
  writer_.write_varint(values.size());
  for (const Value value : values) write_leaf(value);
  writer_.flush_bytes();
}

void GraphWriter::write_external_value(Value value) {
  write_leaf(value);
  writer_.flush_bytes();
}

[[gnu::noinline]] void GraphWriter::write_identity(Value value) {
  if (const auto [number, is_new] = identities_.assign_number(value); !is_new) {
    write_token(writer_, Token::kRepeat);
    writer_.write_varint(number);
  } else if (is_symbol(value)) {
    SymbolMeter::count_symbol(Symbol::from_value(value));
    write_token(writer_, Token::kSymbol);
    writer_.write_bytes(export_symbol_key(Symbol::from_value(value)));
  } else if (value.is_pointer()) {
    write_shared_pointer(value);
  } else {
    write_pid_or_ref(writer_, value);
  }
}

[[gnu::noinline]] void GraphWriter::write_shared_pointer(Value pointer) {
  if (substitutions_ != nullptr) {
    if (const auto entry = substitutions_->find(pointer); entry != substitutions_->end())
      pointer = entry->second;
  }
  const NodeObject& owner = find_owner(pointer);
  if (const auto entry = bundle_indexes_.find(pointer); entry != bundle_indexes_.end()) {
    write_token(writer_, Token::kBundledObject);
    write_blob_index(*bundle_);
    writer_.write_varint(entry->second);
  } else if (is_shared_closure(pointer)) {
    write_token(writer_, Token::kSharedClosure);
    write_blob_index(ClosureRef(pointer).get_code());
  } else if (owner.get_type() == ObjectType::kSegment) {
    write_segment_object(static_cast<const SegmentInstance&>(owner), pointer);
  } else if (owner.get_type() == ObjectType::kNamedProcedure) {
    write_token(writer_, Token::kNamedProcedure);
    writer_.write_bytes(static_cast<const NamedProcedure&>(owner).get_name());
  } else if (Code::matches(pointer)) {
    write_token(writer_, Token::kCode);
    write_blob_index(owner);
  } else if (RecordType::matches(pointer)) {
    write_token(writer_, Token::kRecordType);
    writer_.write_bytes(RecordType::from_value(pointer).get_key());
  } else if (BoundObject::matches(pointer)) {
    write_token(writer_, Token::kBoundObject);
    writer_.write_varint(dependencies_.references.size());
    dependencies_.references.push_back(BoundObject::from_value(pointer).get_reference());
  } else {
    throw SchemeError("this object is valid only on the node that made it, and cannot be sent:",
                      {pointer});
  }
}

void GraphWriter::write_segment_object(const SegmentInstance& segment, Value pointer) {
  const auto [number, is_new] = segments_.assign_number(segment.get_value());
  write_token(writer_, Token::kSegmentObject);
  writer_.write_varint(number);
  if (is_new) {
    write_blob_index(segment.get_primary());
    const bool is_mutable = std::ranges::count(mutable_segments_, &segment) != 0;
    const SegmentKind kind = is_mutable ? SegmentKind::kCopyOnWrite : segment.get_kind();
    const bool has_mark = includes_content_marks_ && !is_mutable &&
                          kind != SegmentKind::kCellContent && has_content_mark(segment);
    writer_.write_byte(static_cast<uint8_t>(kind) | (has_mark ? kContentMarkBit : 0));
  }
  writer_.write_varint(segment.get_offset(pointer) / (2 * sizeof(Value)));
}

void GraphWriter::write_blob_index(const NodeObject& owner) {
  const auto [number, is_new] = blobs_.assign_number(owner.get_value());
  if (is_new) dependencies_.blobs.emplace_back(&obtain_blob(owner));
  writer_.write_varint(number);
}

}  // namespace alate
