#include "codec/wire/segment_image.h"

#include <map>
#include <thread>

#include "codec/page_prefault.h"

#include "bytecode/closure.h"
#include "codec/concurrent_pass.h"
#include "codec/wire/code_blob.h"
#include "codec/wire/graph_writer.h"

namespace alate {
namespace {

bool is_import(const SegmentInstance& segment, Value slot) {
  return slot.is_pointer() ? segment.get_offset(slot) >= segment.get_size()
                           : slot.is_pid() || slot.is_ref();
}

ImportTable build_import_table(const SegmentInstance& segment, const Substitutions* substitutions,
                               Dependencies& dependencies) {
  ImportTable table;
  std::vector<Value> values;
  // Equal code is one object at the receiver, which must compute the same image for its own peers.
  std::map<std::pair<ContentHash, bool>, uint64_t> code_indexes;
  const auto assign_index = [&](Value value) {
    uint64_t index = values.size();
    if (Code::matches(value) || is_shared_closure(value)) {
      const Code& code =
          value.is_closure() ? ClosureRef(value).get_code() : Code::from_value(value);
      index = code_indexes.try_emplace({obtain_blob(code).get_hash(), value.is_closure()}, index)
                  .first->second;
    }
    if (index == values.size()) values.push_back(value);
    return index;
  };
  const std::span<const Value> words = segment.get_words();
  scan_slots(words, [&](Value slot) {
    if (is_import(segment, slot) && !table.indexes.contains(slot)) {
      table.indexes.emplace(slot, assign_index(slot));
    }
  });
  GraphWriter writer(table.encoding, dependencies);
  writer.set_substitutions(substitutions);
  writer.write_external_values(values);
  return table;
}

void append_chunk(const SegmentInstance& segment, const SegmentLayout& layout,
                  const ImportTable& imports, size_t chunk_index, Bytes& output) {
  const std::span<const Value> words = segment.get_words();
  const size_t first_index = chunk_index * SegmentLayout::kChunkWordCount;
  size_t word_count = 0;
  if (first_index < words.size()) {
    word_count = std::min(SegmentLayout::kChunkWordCount, words.size() - first_index);
    Value image[SegmentLayout::kChunkWordCount];
    std::copy_n(&words[first_index], word_count, image);
    for (size_t index = layout.chunk_scan_starts[chunk_index] - first_index; index < word_count;) {
      Value& word = image[index++];
      if (word.is_pointer() && segment.get_offset(word) < words.size_bytes()) {
        word = Value::from_bits(segment.get_offset(word));
      } else if (word.is_header()) {
        if (!Header(word).has_slots()) index += Header(word).get_word_count() - 1;
      } else if (is_import(segment, word)) {
        word = Marker::create(imports.indexes.at(word));
      }
    }
    output.append(view_as_bytes(image, word_count));
  }
  if (word_count < SegmentLayout::kChunkWordCount) {
    output.append(imports.encoding, (first_index + word_count - words.size()) * sizeof(Value),
                  (SegmentLayout::kChunkWordCount - word_count) * sizeof(Value));
  }
}

/// No chunk can leave before all are hashed, so a large image is hashed by several threads.
void hash_chunks(const SegmentInstance& segment, const SegmentLayout& layout,
                 const ImportTable& imports, std::span<ContentHash> hashes) {
  std::atomic<size_t> next_index = 0;
  const auto hash_remaining_chunks = [&] {
    Bytes chunk;
    for (size_t index; (index = next_index++) < hashes.size(); chunk.clear()) {
      append_chunk(segment, layout, imports, index, chunk);
      hashes[index] = compute_content_hash(chunk);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < count_helper_threads(hashes.size())) {
    threads.push_back(start_optional_thread(hash_remaining_chunks));
  }
  hash_remaining_chunks();
}

}  // namespace

void SegmentImageBlob::read_chunk(size_t chunk_index, Bytes& output) const {
  append_chunk(static_cast<const SegmentInstance&>(get_owner()), layout_, imports_, chunk_index,
               output);
}

void SegmentImageBlob::trace() const {
  SegmentBlob::trace();
  for (const auto& [value, index] : imports_.indexes) mark_if_collecting(value);
}

void encode_segment_image(const SegmentInstance& segment, const Substitutions* substitutions) {
  NodeBlob::Content content;
  BlobManifest& manifest = content.manifest;
  write_segment_format(manifest.head, BlobFormat::kSegmentImage, segment);
  ByteWriter(manifest.head).write_varint(segment.get_words().size());

  auto pending_layout = start_concurrent_pass(
      segment.get_size(), [&] { return SegmentLayout::compute(segment.get_words()); });
  ImportTable imports = build_import_table(segment, substitutions, content.dependencies);
  SegmentLayout layout = pending_layout.get();
  manifest.body_size = segment.get_size() + imports.encoding.size();
  manifest.chunk_hashes.resize((manifest.body_size - 1) / BlobManifest::kChunkSize + 1);
  hash_chunks(segment, layout, imports, manifest.chunk_hashes);
  content.compute_hashes(&segment);
  segment.attach_blob(std::make_unique<SegmentImageBlob>(segment, std::move(content),
                                                         std::move(layout), std::move(imports)));
}

}  // namespace alate
