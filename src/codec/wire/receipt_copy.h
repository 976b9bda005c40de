#pragma once

#include <memory>

#include "base/blob_store.h"
#include "codec/segments/segment_instance.h"

// The copy that stands for one receipt in a cell; see codec/segments/receipts.h. Its blob depends
// on that of the original, so each node makes the copy itself.
//
//   head = BlobFormat::kReceiptCopy, word count, id
//
// The blob of a large copy has a body of one byte, which makes Transfer admit it like any large
// value and await its completion in steps. Every function is thread-safe.

namespace alate {

/// Returns this node's copy of `receipt` that has `id`, in an instance of `kind`. Makes it if there
/// is none.
const SegmentInstance& obtain_receipt_copy(const SegmentInstance& receipt, uint64_t id,
                                           SegmentKind kind);
/// Whether obtain_receipt_copy may find one. `receipt` must have a blob.
bool has_receipt_copy(const SegmentInstance& receipt, uint64_t id);
/// Increases before has_receipt_copy becomes true for any copy.
uint64_t get_receipt_copy_count();

/// The size in bytes of the copy that `manifest` describes, or 0 for any other blob.
uint64_t read_receipt_copy_size(const BlobManifest& manifest);
/// As make_blob_assembler, for BlobFormat::kReceiptCopy.
std::unique_ptr<BlobAssembler> make_receipt_copy_assembler(const ContentHash& hash,
                                                           const BlobManifest& manifest);

}  // namespace alate
