#pragma once

#include "base/payload.h"
#include "codec/segments/segment_kind.h"
#include "value/value.h"

// Conversion between Payloads and the bytes of a stored file, which every later release must open:
// see stored_tags.h. Both functions take time linear in the size, and may run on any thread.

namespace alate {

/// What an encoding does with each StampRef. Only a decoding with SegmentKind::kTaskCapture reads
/// them. A dataset omits them, since they differ between the clients that put an equal value.
enum class StoredStamps : uint8_t { kOmit, kKeep };

/// The result includes the code and segments of `payload`. It names a node-bound value by its id,
/// and does not keep it alive. `equal?` values may have different encodings. The dataset objects
/// that a job's thunk refers to keep their identity in a decoding with SegmentKind::kTaskCapture.
/// So do the parts of cell contents, if that decoding has the same nonzero `wire_version`.
Bytes encode_stored_value(const Payload& payload, StoredStamps stamps = StoredStamps::kOmit,
                          uint32_t wire_version = 0);

/// The SegmentInstance::get_subject of the dataset `name`, from which its identity is derived.
inline std::string format_dataset_subject(std::string_view name) {
  return "the dataset " + std::string(name);
}

/// With SegmentKind::kCopyOnWrite the result is as from encode_value. With a read-only `kind` it is
/// as from encode_frozen. Throws DecodeError if `bytes` are malformed or of a later version. The
/// values of two datasets are distinct objects if their `dataset_name` differs.
Payload decode_stored_value(ByteView bytes, SegmentKind kind, std::string_view dataset_name = {},
                            uint32_t wire_version = 0);
/// The same conversions without a Payload, inside a built-in call or under the NodeLock. `frozen`
/// is a result of freeze_value with SegmentKind::kDataset, and a decoded value is like one.
Bytes encode_stored_frozen(Value frozen);
Value decode_stored_frozen(ByteView bytes);
/// As decode_stored_value with SegmentKind::kDataset, but each record type is unqualified.
Payload decode_unqualified_dataset(ByteView bytes, std::string_view dataset_name);

}  // namespace alate
