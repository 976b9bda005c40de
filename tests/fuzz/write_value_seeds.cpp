// Usage: write_value_seeds DIRECTORY
// Writes valid inputs for value_fuzzer.

#include <filesystem>
#include <fstream>

#include "codec/segments/freeze.h"
#include "codec/stored/stored_format.h"
#include "codec/wire/segment_image.h"
#include "codec/wire/wire.h"
#include "unit/codec/payload_archive.h"
#include "unit/codec/random_graph.h"

namespace alate {
namespace {

/// Encodes a random graph inline, as a compact segment or as an image, depending on `seed`.
Payload generate_payload(Heap& heap, uint64_t seed) {
  const Value graph = generate_graph(heap, seed, 4 + seed / 3);
  if (seed % 3 == 0) return encode_value(heap, graph, {.moves_large_graphs = false});
  const Value frozen = freeze_value(heap, graph, SegmentKind::kFrozen);
  const SegmentInstance& segment = *SegmentInstance::find_containing(frozen);
  if (seed % 3 == 1) encode_segment_image(segment);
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
