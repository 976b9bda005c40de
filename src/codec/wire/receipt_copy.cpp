#include "codec/wire/receipt_copy.h"

#include <array>
#include <mutex>

#include "codec/wire/segment_blob.h"

namespace alate {
namespace {

/// Copying this many words takes about a millisecond.
constexpr size_t kWordsPerStep = 128 * 1024;
constexpr ByteView kBody = "C";

/// Makes the publication of a copy atomic with the increment of `copy_count`.
std::mutex publication_mutex;
std::atomic<uint64_t> copy_count = 0;

class ReceiptCopyBlob final : public SegmentBlob {
 public:
  using SegmentBlob::SegmentBlob;
  void read_chunk(size_t /*chunk_index*/, Bytes& output) const override { output += kBody; }
};

/// The primary that supplies the content of `segment`.
const SegmentInstance& find_original(const SegmentInstance& segment) {
  const SegmentInstance* original = segment.get_primary().get_original();
  return original != nullptr ? *original : segment.get_primary();
}

NodeBlob::Content make_content(const NodeBlob& original, uint64_t id) {
  const size_t word_count = original.find_segment()->get_words().size();
  NodeBlob::Content content;
  ByteWriter head(content.manifest.head);
  head.write_fixed(BlobFormat::kReceiptCopy);
  head.write_varint(word_count);
  head.write_fixed(id);
  if (word_count > kWordsPerStep) {
    content.manifest.body_size = kBody.size();
    content.manifest.chunk_hashes = {compute_content_hash(kBody)};
  }
  content.dependencies.blobs.emplace_back(&original);
  content.compute_hashes();
  return content;
}

class ReceiptCopyAssembler final : public BlobAssembler {
 public:
  ReceiptCopyAssembler(const ContentHash& hash, const BlobManifest& manifest)
      : hash_(hash), manifest_(manifest) {}

  void write_chunk(size_t /*chunk_index*/, ByteView /*bytes*/) override {}
  void read_chunk(size_t /*chunk_index*/, Bytes& output) const override { output += kBody; }

  BlobPtr advance_completion(const Dependencies& dependencies) override {
    if (copy_ == nullptr) allocate_copy(dependencies);
    const std::span<const Value> source = original_->get_words();
    const std::span<Value> words = copy_->get_incomplete_words();
    for (const size_t end = std::min(source.size(), index_ + kWordsPerStep); index_ < end;) {
      const Value word = source[index_];
      if (index_ >= raw_end_index_ && word.is_header() && !Header(word).has_slots())
        raw_end_index_ = index_ + Header(word).get_word_count();
      if (index_ < raw_end_index_) {
        const size_t count = std::min(raw_end_index_, end) - index_;
        std::copy_n(&source[index_], count, &words[index_]);
        index_ += count;
      } else {
        words[index_++] = relocate_value(word, source, words.data());
      }
    }
    if (index_ < source.size()) return nullptr;
    auto blob =
        std::make_unique<ReceiptCopyBlob>(*copy_, NodeBlob::Content{manifest_, hash_, dependencies},
                                          original_->get_attached_blob()->get_layout());
    const std::lock_guard lock(publication_mutex);
    ++copy_count;
    copy_->attach_blob(std::move(blob));
    return NodeBlob::find_published(hash_);
  }

 private:
  void allocate_copy(const Dependencies& dependencies) {
    const std::vector<BlobPtr>& blobs = dependencies.blobs;
    original_ = blobs.size() == 1 ? NodeBlob::from_pointer(blobs.front()).find_segment() : nullptr;
    if (original_ == nullptr || original_->get_size() != read_receipt_copy_size(manifest_) ||
        manifest_.body_size != (original_->get_words().size() > kWordsPerStep ? kBody.size() : 0))
      throw DecodeError("the copy of a receipt does not depend on one segment of its size");
    // The copy is never traced, because the original refers to the same objects.
    copy_ = &SegmentInstance::create_incomplete(original_->get_words().size(),
                                                SegmentKind::kUnassigned);
    pin_ = Pinned(*copy_);
    original_->mark();
    copy_->obtain_extension().original = original_;
  }

  const ContentHash hash_;
  const BlobManifest& manifest_;
  const SegmentInstance* original_ = nullptr;
  SegmentInstance* copy_ = nullptr;
  Pinned pin_;
  size_t index_ = 0;
  size_t raw_end_index_ = 0;  ///< Where the last object without slots ends.
};

}  // namespace

const SegmentInstance& obtain_receipt_copy(const SegmentInstance& receipt, uint64_t id,
                                           SegmentKind kind) {
  const NodeBlob* original = try_obtain_blob(find_original(receipt));
  if (original == nullptr) return receipt.create_copy(kind);
  const NodeBlob::Content content = make_content(*original, id);
  // Tasks that switch at the same time wait for one copy.
  static std::array<std::mutex, 64> copy_mutexes;
  const std::lock_guard lock(copy_mutexes[content.hash.front() % copy_mutexes.size()]);
  BlobPtr blob = NodeBlob::find_published(content.hash);
  for (ReceiptCopyAssembler assembler(content.hash, content.manifest); !blob;)
    blob = assembler.advance_completion(content.dependencies);
  return NodeBlob::from_pointer(blob).find_segment()->obtain_instance(kind);
}

bool has_receipt_copy(const SegmentInstance& receipt, uint64_t id) {
  const ContentHash hash = make_content(obtain_blob(find_original(receipt)), id).hash;
  const std::lock_guard lock(publication_mutex);
  return NodeBlob::is_published(hash);
}

uint64_t get_receipt_copy_count() { return copy_count; }

uint64_t read_receipt_copy_size(const BlobManifest& manifest) {
  if (!has_format(manifest, BlobFormat::kReceiptCopy)) return 0;
  const uint64_t word_count = ByteReader(ByteView(manifest.head).substr(1)).read_varint();
  return std::min<uint64_t>(word_count, kSharedSpaceSize) * sizeof(Value);
}

std::unique_ptr<BlobAssembler> make_receipt_copy_assembler(const ContentHash& hash,
                                                           const BlobManifest& manifest) {
  return std::make_unique<ReceiptCopyAssembler>(hash, manifest);
}

}  // namespace alate
