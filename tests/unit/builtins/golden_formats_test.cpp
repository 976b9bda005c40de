#include "bytecode/named_procedure.h"
#include "codec/stored/stored_format.h"
#include "codec/wire/wire.h"
#include "compiler/top_level/builtin_library.h"
#include "unit/codec/payload_archive.h"
#include "unit/golden_file.h"

namespace alate {
namespace {

std::string format_opcode(const OpcodeInfo& info) {
  return fmt::format("{}({},{},{})", info.name, static_cast<int>(info.operands[0]),
                     static_cast<int>(info.operands[1]), static_cast<int>(info.operands[2]));
}

// The read-only kind gives segment images, and the other the compact encoding.
TEST(GoldenFormats, EveryValueTypeAndOpcodeMatchesTheWireVersion) {
  Bytes actual;
  for (const SegmentKind kind : {SegmentKind::kCopyOnWrite, SegmentKind::kDataset}) {
    actual += write_archive(decode_stored_value(read_golden_file("stored_values_1.bin"), kind));
  }
  for (const OpcodeInfo& info : kOpcodeInfos) actual += format_opcode(info);
  ByteQueue routed_frames;
  for (const RoutedKind kind : {RoutedKind::kHello, RoutedKind::kData, RoutedKind::kAddressError}) {
    append_frame(routed_frames, {kind, TransportLane::kBulk, 1, 2, "payload"});
  }
  actual += routed_frames.get_content();
  EXPECT_TRUE(read_wire_golden_file("values.bin", actual) == actual) << kWireChangeAdvice;
}

void append_new_names() {
  for (const OpcodeInfo& info : kOpcodeInfos) {
    append_golden_line("stored_names.txt", format_opcode(info));
  }
  for (const std::string_view name : list_builtin_names()) {
    if (find_named_procedure(name)) append_golden_line("stored_names.txt", std::string(name));
  }
}

TEST(GoldenFormats, EveryNameThatStoredCodeMayUseExists) {
  if (is_pinning_release()) append_new_names();
  std::istringstream names(read_golden_file("stored_names.txt"));
  for (std::string name; names >> name;) {
    EXPECT_TRUE(std::ranges::count(kOpcodeInfos, name, format_opcode) == 1 ||
                find_named_procedure(name))
        << name;
  }
}

}  // namespace
}  // namespace alate
