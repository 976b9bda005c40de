// Decodes an arbitrary payload with its code and segments, or a stored file. Whatever is accepted
// must survive collection, printing, comparison and a further send.

#include "base/check.h"
#include "codec/procedure_hash.h"
#include "codec/stored/stored_format.h"
#include "codec/stored/stored_tags.h"
#include "codec/wire/wire.h"
#include "data/equality.h"
#include "data/printer.h"
#include "fuzz/fuzz_process.h"
#include "unit/codec/payload_archive.h"
#include "value/error.h"

namespace alate {
namespace {

void check_archive(TestProcess& process, ByteView archive) {
  Value& value = process.add_root(kFalse);
  try {
    value = decode_value(process.heap, archive.starts_with(kStoredMagic)
                                           ? decode_stored_value(archive, SegmentKind::kDataset)
                                           : read_archive(archive));
  } catch (const DecodeError&) {
    return;
  }
  process.collect_heap();
  format_value(value, kBriefPrintOptions);
  if (value.is_closure()) compute_procedure_hash(ClosureRef(value));

  const Payload payload = encode_value(process.heap, value, kMigrationOptions);
  const Value copy = decode_value(process.heap, payload);
  ALATE_CHECK(encode_value(process.heap, copy, kMigrationOptions).bytes == payload.bytes);
  is_equal(value, copy);  // False if there is an unshared cell.
  process.receive_message(*process.send_value(value));
}

}  // namespace
}  // namespace alate

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  alate::check_archive(alate::reset_fuzz_process(), {data, size});
  return 0;
}
