#include "codec/wire/blob_assembly.h"

#include <future>
#include "codec/page_prefault.h"
#include "codec/wire/code_blob.h"
#include "codec/wire/graph_reader.h"
#include "codec/wire/object_validation.h"
#include "codec/wire/receipt_copy.h"
#include "codec/wire/segment_bundle.h"
#include "codec/wire/segment_image.h"
#include "value/error.h"

namespace alate {
namespace {

/// For a blob whose head is all of its content.
class HeadAssembler final : public BlobAssembler {
 public:
  using Decoder = const NodeBlob& (*)(NodeBlob::Content);

  HeadAssembler(const ContentHash& hash, const BlobManifest& manifest, Decoder decode)
      : hash_(hash), manifest_(manifest), decode_(decode) {
    if (manifest.body_size != 0) throw DecodeError("a blob has an unexpected body");
  }

  void write_chunk(size_t /*chunk_index*/, ByteView /*bytes*/) override {}
  void read_chunk(size_t /*chunk_index*/, Bytes& /*output*/) const override {}
  BlobPtr advance_completion(const Dependencies& dependencies) override {
    return &decode_({manifest_, hash_, dependencies});
  }

 private:
  ContentHash hash_;
  const BlobManifest& manifest_;
  Decoder decode_;
};

/// Receives an image into the memory of its segment, then validates and relocates it there.
class ImageAssembler final : public BlobAssembler {
 public:
  ImageAssembler(const ContentHash& hash, const BlobManifest& manifest, size_t word_count)
      : hash_(hash),
        manifest_(manifest),
        segment_(SegmentInstance::create_incomplete(word_count, SegmentKind::kUnassigned)),
        words_(segment_.get_incomplete_words()),
        pins_{Pinned(segment_)},
        layout_(word_count),
        tags_(word_count / 2) {}

  ~ImageAssembler() override { next_relocated_chunk_ = layout_.chunk_scan_starts.size(); }

  void write_chunk(size_t chunk_index, ByteView bytes) override {
    const std::span<char> image = get_image_part(chunk_index);
    imports_.encoding.append(bytes.substr(bytes.copy(image.data(), image.size())));
    const size_t end_index =
        std::min(words_.size(), (chunk_index + 1) * SegmentLayout::kChunkWordCount);
    while (index_ < end_index) index_ = add_object(index_);
  }

  void read_chunk(size_t chunk_index, Bytes& output) const override {
    const std::span<char> image = get_image_part(chunk_index);
    output.append(image.data(), image.size());
    if (image.size() == BlobManifest::kChunkSize) return;
    const size_t offset = chunk_index * BlobManifest::kChunkSize + image.size();
    output.append(imports_.encoding, offset - words_.size_bytes(),
                  BlobManifest::kChunkSize - image.size());
  }

  BlobPtr advance_completion(const Dependencies& dependencies) override {
    const size_t end_index = std::min(words_.size(), index_ + kWordsPerStep);
    switch (phase_) {
      case Phase::kReadImports:
        read_imports(dependencies);
        start_relocation_threads();
        break;
      case Phase::kRelocate:
        if (!relocate_chunks(kChunksPerStep) && try_join_relocation_threads())
          index_ = words_.size();
        break;
      case Phase::kCheckContents:
        if (!needs_content_check_) index_ = words_.size();
        for (; index_ < end_index; index_ += get_object_word_count(words_[index_])) {
          check_contents(&words_[index_], nullptr);
        }
        break;
      case Phase::kPublish:
        read_segment_naming(segment_, manifest_, has_unregistered_content_);
        return &segment_.attach_blob(std::make_unique<SegmentImageBlob>(
            segment_, NodeBlob::Content{manifest_, hash_, dependencies}, std::move(layout_),
            std::move(imports_)));
    }
    if (index_ == words_.size()) {
      phase_ = static_cast<Phase>(static_cast<int>(phase_) + 1);
      index_ = 0;
    }
    return nullptr;
  }

 private:
  enum class Phase : uint8_t { kReadImports, kRelocate, kCheckContents, kPublish };
  static constexpr size_t kWordsPerStep = 256 * 1024;
  static constexpr size_t kChunksPerStep = kWordsPerStep / SegmentLayout::kChunkWordCount;

  std::span<char> get_image_part(size_t chunk_index) const {
    const size_t offset = std::min(words_.size_bytes(), chunk_index * BlobManifest::kChunkSize);
    return {reinterpret_cast<char*>(words_.data()) + offset,
            std::min(BlobManifest::kChunkSize, words_.size_bytes() - offset)};
  }

  void read_imports(const Dependencies& dependencies) {
    ByteReader bytes(imports_.encoding);
    GraphReader reader(bytes, dependencies);
    import_values_ = reader.read_external_values(get_resolved_kinds(manifest_));
    has_unregistered_content_ = reader.has_unregistered_content();
    for (const Value value : import_values_) {
      pins_.emplace_back(value);
      if ((!value.is_pointer() && !value.is_pid() && !value.is_ref()) ||
          !imports_.indexes.emplace(value, imports_.indexes.size()).second) {
        throw DecodeError("the import table of a segment is not canonical");
      }
    }
  }

  size_t add_object(size_t index) {
    const Value first_word = words_[index];
    if (first_word.is_header()) {
      check_header(Header(first_word), words_.size() - index);
      needs_content_check_ |= has_constrained_contents(Header(first_word).get_type());
    }
    tags_[index / 2] = get_pointer_tag(first_word);
    return layout_.add_object(index, first_word);
  }

  void start_relocation_threads() {
    while (relocation_threads_.size() < count_helper_threads(layout_.chunk_scan_starts.size())) {
      relocation_threads_.push_back(std::async(std::launch::async | std::launch::deferred,
                                               [this] { relocate_chunks(SIZE_MAX); }));
    }
  }

  /// Rethrows a thread's DecodeError.
  bool try_join_relocation_threads() {
    for (; !relocation_threads_.empty(); relocation_threads_.pop_back()) {
      std::future<void>& thread = relocation_threads_.back();
      if (thread.wait_for(Duration::zero()) == std::future_status::timeout) return false;
      thread.get();
    }
    return true;
  }

  /// Thread-safe. Returns false once no chunk is left to start.
  bool relocate_chunks(size_t max_chunk_count) {
    for (; max_chunk_count > 0; --max_chunk_count) {
      const size_t chunk_index = next_relocated_chunk_++;
      if (chunk_index >= layout_.chunk_scan_starts.size()) return false;
      relocate_words(layout_.chunk_scan_starts[chunk_index],
                     std::min(words_.size(), (chunk_index + 1) * SegmentLayout::kChunkWordCount));
    }
    return true;
  }

  void relocate_words(size_t index, size_t end_index) {
    while (index < end_index) {
      Value& word = words_[index];
      if (word.is_header() && index % 2 == 0 && tags_[index / 2] != 0) {
        index += Header(word).has_slots() ? 1 : Header(word).get_word_count();
      } else {
        word = relocate_slot(word);
        ++index;
      }
    }
  }

  Value relocate_slot(Value slot) const {
    if (slot.is_fixnum() || slot.is_immediate_float()) return slot;
    if (slot.is_pointer()) {
      const uint64_t unit_index = slot.get_bits() / (2 * sizeof(Value));
      if (unit_index >= tags_.size() || tags_[unit_index] != slot.get_tag()) {
        throw DecodeError("a pointer in a segment does not name an object");
      }
      return segment_.get_object(slot.get_bits());
    }
    if (Marker::matches(slot) && Marker::get_number(slot) < import_values_.size()) {
      return import_values_[Marker::get_number(slot)];
    }
    check_immediate(slot);
    return slot;
  }

  ContentHash hash_;
  const BlobManifest& manifest_;
  SegmentInstance& segment_;
  std::span<Value> words_;
  std::vector<Pinned> pins_;
  std::jthread prefaulter_ = start_prefaulting(words_);
  SegmentLayout layout_;
  ImportTable imports_;
  std::vector<Value> import_values_;
  std::vector<uint8_t> tags_;  ///< Per unit of two words, the tag of the object that starts there.
  bool needs_content_check_ = false;
  bool has_unregistered_content_ = false;
  Phase phase_ = Phase::kReadImports;
  size_t index_ = 0;
  std::atomic<size_t> next_relocated_chunk_ = 0;
  std::vector<std::future<void>>
      relocation_threads_;  ///< Last, because they use the other members.
};

}  // namespace

std::unique_ptr<BlobAssembler> make_blob_assembler(const ContentHash& hash,
                                                   const BlobManifest& manifest) {
  ByteReader head(manifest.head);
  switch (get_blob_format(head.read_byte())) {
    case BlobFormat::kCode:
      return std::make_unique<HeadAssembler>(hash, manifest, decode_code_blob);
    case BlobFormat::kCompactSegment:
      return std::make_unique<HeadAssembler>(hash, manifest, decode_compact_segment_blob);
    case BlobFormat::kSegmentCopy:
      return std::make_unique<HeadAssembler>(hash, manifest, decode_segment_copy_blob);
    case BlobFormat::kSegmentBundle:
      return std::make_unique<HeadAssembler>(hash, manifest, decode_segment_bundle);
    case BlobFormat::kReceiptCopy:
      return make_receipt_copy_assembler(hash, manifest);
    case BlobFormat::kSegmentImage:
      break;
    default:
      throw DecodeError("a blob has an unknown format");
  }
  const uint64_t word_count = head.read_varint();
  if (word_count == 0 || word_count % 2 != 0 || word_count > manifest.body_size / sizeof(Value)) {
    throw DecodeError("the word count of a segment is invalid");
  }
  try {
    return std::make_unique<ImageAssembler>(hash, manifest, word_count);
  } catch (const SchemeError& error) {
    throw DecodeError(error.message);
  }
}

}  // namespace alate
