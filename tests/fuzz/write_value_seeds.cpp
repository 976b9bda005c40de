// Usage: write_value_seeds DIRECTORY
// Writes valid inputs for value_fuzzer.

#include <filesystem>
#include <fstream>

#include "codec/segments/freeze.h"
#include "codec/segments/object_directory.h"
#include "codec/stored/stored_format.h"
#include "codec/wire/receipt_copy.h"
#include "codec/wire/segment_image.h"
#include "codec/wire/wire.h"
#include "unit/codec/payload_archive.h"
#include "unit/codec/random_graph.h"

namespace alate {
namespace {

/// Encodes a random graph inline, as an image, a compact segment, an excerpt or the copy of a
/// receipt, depending on `seed`.
Payload generate_payload(Heap& heap, uint64_t seed) {
  const uint64_t form = seed % 5;
  const Value graph = generate_graph(heap, seed, 4 + seed / 3);
  if (form == 0) return encode_value(heap, graph, {.moves_large_graphs = false});
  Value frozen =
      freeze_value(heap, graph, form == 3 ? SegmentKind::kCellContent : SegmentKind::kFrozen);
  const SegmentInstance& segment = *SegmentInstance::find_containing(frozen);
  if (form == 1) encode_segment_image(segment, nullptr);
  if (form == 3) {
    create_sent_excerpt({&frozen, 1}, SegmentKind::kCellContent,
                        [](const SegmentInstance&) { return true; });
  }
  if (form == 4)
    frozen = obtain_receipt_copy(segment, seed, SegmentKind::kCellContent).get_first_object();
  return encode_frozen(frozen);
}

}  // namespace
}  // namespace alate

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  alate::Heap heap;
  for (uint64_t seed = 0; seed < 90; ++seed) {
    const auto path = std::filesystem::path(arguments[1]) / std::to_string(seed);
    const alate::Payload payload = alate::generate_payload(heap, seed);
    std::ofstream(path) << alate::write_archive(payload);
    std::ofstream(path.string() + "-stored") << alate::encode_stored_value(payload);
  }
}
